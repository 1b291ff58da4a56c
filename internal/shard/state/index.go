package state

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/hashindex"
	"heliotrope.example/mtca/internal/writebuffer"
)

// Replicas stop for an upgrade at different positions of the log, so a command of format versions 1 and 2 must write the same keys
// as it did. The first time command of this version therefore sets Metadata.Layout. Before it, commands write to the bloomIndex,
// and mark a replacement in the replaced order. After it, they write to the indexes, and a lookup that those cannot resolve
// continues with the earlier data, until that has expired. Nothing is converted, so the upgrade is one command at any size.

// controlRetention outlasts every use of a record of kindControl.
const controlRetention = shardapi.ValidationLifetime + MaxTimeFreeze + MaxTimestampLead

// indexes is replaced by each load.
type indexes struct {
	controls     *hashindex.Index // kindControl -> indexRecord
	nameSets     *hashindex.Index // kindNameSet and kindAccountNameSet -> indexRecord
	replacements *hashindex.Index // hashOrderID -> the ID of the order, on any shard, that renews that one
	earlier      *bloomIndex
	// layout is Metadata.Layout, for reads off the loop.
	layout *Layout
}

// indexSet maps hashes to records, in the hash indexes or, before Metadata.Layout, in the bloomIndex.
type indexSet struct {
	metadata *metadataRecord
	current  atomic.Pointer[indexes] // is read off the loop
	encoder  recordEncoder
}

func (x *indexSet) load(reader writebuffer.Reader) error {
	loaded := &indexes{earlier: new(bloomIndex), layout: x.metadata.Layout}
	var errs [4]error
	loaded.controls, errs[0] = hashindex.Load(reader, hashindex.Tables{Records: tableControls, Summaries: tableControlSummaries})
	loaded.nameSets, errs[1] = hashindex.Load(reader, hashindex.Tables{Records: tableNameSets, Summaries: tableNameSetSummaries})
	loaded.replacements, errs[2] = hashindex.Load(reader, hashindex.Tables{Records: tableMarks, Summaries: tableMarkSummaries})
	errs[3] = loaded.earlier.load(reader, x.metadata.IndexGeneration)
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	x.current.Store(loaded)
	return nil
}

// DescribeLayout returns the argument of startLayout for a command at now, or nil if the state has a layout.
func (s *State) DescribeLayout(reader writebuffer.Reader, now time.Time) (*Layout, error) {
	if s.metadata.Layout != nil {
		return nil, nil
	}
	described := &Layout{Time: max(now.Unix(), s.metadata.Time)}
	for _, table := range []byte{tableOrders, tableReplacements} {
		bound, err := reader.FindKeyBound(table)
		if err != nil {
			return nil, err
		}
		if bound != nil && bytes.Compare(bound[1:], described.HighestOrder[:]) > 0 {
			described.HighestOrder = shardapi.OrderID(bound[1:])
		}
	}
	return described, nil
}

// startLayout has no effect if the state has a layout, or started is nil. The caller stores the metadata.
func (x *indexSet) startLayout(started *Layout) {
	if x.metadata.Layout == nil && started != nil {
		next := *x.current.Load()
		x.metadata.Layout, next.layout = started, started
		x.current.Store(&next)
	}
}

// putRecord makes record the latest one for hash.
func (x *indexSet) putRecord(batch *writebuffer.Buffer, now time.Time, index *hashindex.Index, hash hashindex.Hash, record msgp.Marshaler) error {
	if x.metadata.Layout == nil {
		return x.putBloomRecord(batch, now.Unix(), hash, record)
	}
	value, err := x.encoder.encode(record)
	if err == nil {
		index.Put(batch, hash, value, x.metadata.getCloseTime(now))
	}
	return err
}

func findIndexRecord[T any, P rpc.Message[T]](reader writebuffer.Reader, index *hashindex.Index, hash hashindex.Hash) (*T, error) {
	value, err := index.Find(reader, hash)
	if value == nil {
		return nil, err
	}
	return rpc.Decode[T, P](value)
}

// findControl returns the latest record for a hash of kindControl, or nil. It may omit one that is older than controlRetention
// at now. It may run off the loop.
func (x *indexSet) findControl(reader writebuffer.Reader, hash hashindex.Hash, now time.Time) (*indexRecord, error) {
	current := x.current.Load()
	record, err := findIndexRecord[indexRecord](reader, current.controls, hash)
	if record != nil || err != nil || current.layout != nil && now.Sub(time.Unix(current.layout.Time, 0)) > controlRetention {
		return record, err
	}
	return current.earlier.findRecord(reader, hash)
}

// findNameSet returns the record for a hash of kindNameSet or kindAccountNameSet if it is at most MaxRecordAge old, or nil.
// It may run off the loop.
func (x *indexSet) findNameSet(reader writebuffer.Reader, hash hashindex.Hash, now time.Time) (*indexRecord, error) {
	record, err := findIndexRecord[indexRecord](reader, x.current.Load().nameSets, hash)
	if record == nil && err == nil {
		record, err = x.current.Load().earlier.findRecord(reader, hash)
	}
	if record == nil || now.Sub(time.Unix(record.Time, 0)) > MaxRecordAge {
		return nil, err
	}
	return record, err
}

func hashOrderID(id shardapi.OrderID) hashindex.Hash {
	hash := sha256.Sum256(id[:])
	return hashindex.Hash(hash[:])
}

// expire also closes their generations, which on a quiet shard would never be full, and so never expire.
func (x *indexSet) expire(batch *writebuffer.Buffer, now time.Time, findCutoff func(time.Duration) int64) {
	expire := func(index *hashindex.Index, retention time.Duration) {
		index.DeleteBefore(batch, findCutoff(retention))
		index.CloseGeneration(batch, x.metadata.getCloseTime(now))
	}
	current := x.current.Load()
	expire(current.controls, controlRetention)
	expire(current.nameSets, shardapi.OrderRetention)
	expire(current.replacements, shardapi.OrderRetention) // A mark counts only while the order that it names exists.
}
