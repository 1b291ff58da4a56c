package sequencer

import (
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
)

func (l *leader) handleGetShardPosition(request *sequencerapi.ShardRequest, reply func(*sequencerapi.ShardPosition, error)) {
	replyLinearizably(l, reply, func() (*sequencerapi.ShardPosition, error) {
		accounts, err := readCopyPosition(l.replica.State(), request.Shard)
		if err != nil {
			return nil, markUnavailable(err)
		}
		position := &sequencerapi.ShardPosition{Accounts: *accounts}
		for i := range l.machine.Logs {
			if int(request.Shard) < l.machine.Logs[i].ShardCount {
				position.LostLogNumber = uint16(i + 1)
			}
		}
		lower, last := makeStreamKey(newStreamID(request.Shard, 0)), makeStreamKey(newStreamID(request.Shard, math.MaxUint16))
		err = visitKeys(l.replica.State(), lower, append(last, 0), func(iterator *pebble.Iterator) error {
			if !iterator.Last() {
				return nil
			}
			mark, err := rpc.Decode[stream](iterator.Value())
			if err == nil {
				position.Epoch, position.NextSequence = binary.BigEndian.Uint16(iterator.Key()[len(last)-2:]), mark.NextSequence
			}
			return err
		})
		return position, markUnavailable(err)
	})
}
