// Package populate gives a new development cluster the state that days of ordinary traffic leave, in minutes. It builds the
// requests that frontends would send, and applies them with past times to one replica of each Raft group through the real
// state machines. The other nodes get links to those files. journal/aged-population.md has the alternatives.
package populate

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/node"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/shard"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/internal/sim/testkey"
	"heliotrope.example/mtca/mtc"
)

const (
	// MinAge is that of the newest certificate, whose authorizations have then expired.
	MinAge = shardapi.ValidationLifetime
	// Period is the time over which the certificates were issued. The oldest is valid for another 15 hours.
	Period = 6 * 24 * time.Hour
	// RoundSize is the number of certificates in a round of the sequencer (456 ms) when 40 million are issued in Period. A smaller population
	// has fewer rounds, not smaller ones, so that it stores as much for each certificate.
	RoundSize = 35
	// landmarkInterval is the default of a production cluster.
	landmarkInterval = time.Hour

	// chunkSiteCount is about the number of sites that pass through the stages together, and entrySiteCount the number in one Raft entry.
	chunkSiteCount, entrySiteCount = 8192, 512
	queuedChunkCount               = 4
)

// Job describes a population to create.
type Job struct {
	// Population is complete except for ShardCount, AuthorityKeyID and ValiditySeconds, which Run sets.
	Population *load.Population
	// Endpoints describes a cluster that has never run.
	Endpoints *devcluster.Endpoints

	// DoneCount is the number of certified sites. It may be read during Run.
	DoneCount atomic.Uint64
}

// chunk is consecutive rounds. The shards apply it in parallel, and then the sequencer.
type chunk struct {
	rounds  []round
	outputs []chan shardOutput // by shard; each gets one value
}

// shardOutput is what a shard sends to the sequencer for one chunk.
type shardOutput struct {
	run sequencerapi.Run
}

// listConfigFiles returns the node files of the nodes with role. Of a Raft group it lists only the first replica.
func (j *Job) listConfigFiles(role config.Role) (paths []string) {
	for index, member := range j.Endpoints.Nodes {
		isLaterReplica := (role == config.RoleShard || role == config.RoleSequencer) && index > 0 && j.Endpoints.Nodes[index-1].Group == member.Group
		if member.Role == role && !isLaterReplica {
			paths = append(paths, member.ConfigFile)
		}
	}
	return paths
}

// Run fills the data directories. After an error they must be deleted.
func (j *Job) Run(ctx context.Context) error {
	shardFiles, sequencerFile := j.listConfigFiles(config.RoleShard), j.listConfigFiles(config.RoleSequencer)[0]
	j.Population.ShardCount = len(shardFiles)
	builder, err := j.newRequestBuilder()
	if err != nil {
		return err
	}
	queues := make([]chan *chunk, len(shardFiles)+1) // The last is the sequencer's.
	for index := range queues {
		queues[index] = make(chan *chunk, queuedChunkCount)
	}
	stages, stageCtx := errgroup.WithContext(ctx)
	stages.Go(func() error { return j.buildChunks(stageCtx, builder, queues) })
	for number, path := range shardFiles {
		stages.Go(func() error {
			return node.PopulateShard(path, func(offline *shard.Offline) error { return j.fillShard(offline, uint16(number), queues[number]) })
		})
	}
	stages.Go(func() error {
		return node.PopulateSequencer(sequencerFile, j.listConfigFiles(config.RoleMirror), landmarkInterval, func(offline *sequencer.Offline) error {
			return j.fillSequencer(stageCtx, offline, queues[len(shardFiles)])
		})
	})
	if err := stages.Wait(); err != nil {
		return err
	}
	return j.linkOtherNodes(sequencerFile)
}

// newRequestBuilder also completes Population from the first log entry.
func (j *Job) newRequestBuilder() (*requestBuilder, error) {
	if err := j.Population.Check(); err != nil {
		return nil, err
	}
	frontendFile := j.listConfigFiles(config.RoleFrontend)[0]
	settings, settingsErr := config.LoadNode(frontendFile)
	policy, policyErr := node.LoadIssuancePolicy(frontendFile)
	if err := errors.Join(settingsErr, policyErr); err != nil {
		return nil, err
	}
	builder := &requestBuilder{population: j.Population, policy: policy, keys: testkey.NewFactory(), siteAddress: fmt.Sprint("127.0.0.1:", j.Endpoints.HTTP01Port)}
	if err := builder.buildSharedClaims(); err != nil {
		return nil, err
	}
	first, err := builder.buildRound(0)
	if err != nil {
		return nil, err
	}
	_, notAfter, err := mtc.ReadEntryValidity(first.orders[0].Finalization.Issuance.Entry)
	j.Population.AuthorityKeyID, j.Population.ValiditySeconds = []byte(settings.Cluster.CA.ID.TrustAnchorID), notAfter-first.time.Unix()
	return builder, err
}

// buildChunks sends every chunk to each of queues, and closes them.
func (j *Job) buildChunks(ctx context.Context, builder *requestBuilder, queues []chan *chunk) error {
	defer func() {
		for _, queue := range queues {
			close(queue)
		}
	}()
	chunkRoundCount := max(chunkSiteCount/j.Population.RoundSize, 1)
	for first, end := uint32(0), j.Population.CountRounds(); first < end; first += chunkRoundCount {
		built := &chunk{rounds: make([]round, min(chunkRoundCount, end-first))}
		for range j.Population.ShardCount {
			built.outputs = append(built.outputs, make(chan shardOutput, 1))
		}
		var workers errgroup.Group
		workers.SetLimit(runtime.GOMAXPROCS(0))
		for offset := range built.rounds {
			workers.Go(func() (err error) {
				built.rounds[offset], err = builder.buildRound(first + uint32(offset))
				return err
			})
		}
		if err := errors.Join(workers.Wait(), ctx.Err()); err != nil {
			return err
		}
		for _, queue := range queues {
			select {
			case queue <- built:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

func (j *Job) fillShard(offline *shard.Offline, number uint16, queue <-chan *chunk) error {
	for next := range queue {
		output, err := applyChunk(offline, number, j.Population.ShardCount, next.rounds)
		if err != nil {
			return fmt.Errorf("shard %d: %w", number+1, err)
		}
		next.outputs[number] <- output
	}
	err := offline.AdvanceTime(time.Now())
	for source := range uint16(j.Population.ShardCount) {
		if slices.Contains(shardapi.ListWitnesses(source, j.Population.ShardCount), number) {
			page := shardapi.KeyPage{End: shardapi.KeyCursor{IsComplete: true}}
			err = errors.Join(err, offline.MarkKeys(&shardapi.MarkKeysRequest{Source: source, Page: page}))
		}
	}
	return err
}

// applyChunk applies the requests of rounds that go to the shard with number.
func applyChunk(offline *shard.Offline, number uint16, shardCount int, rounds []round) (output shardOutput, err error) {
	var orders []*shard.OfflineOrder
	uncommittedCount := 0
	for index, round := range rounds {
		err = offline.AdvanceTime(round.time)
		for _, claim := range round.claims {
			source := claim.NewAccount.ID.Shard()
			if witnesses := shardapi.ListWitnesses(source, shardCount); source == number {
				err = errors.Join(err, offline.ClaimKey(claim))
			} else if len(witnesses) > 0 && witnesses[0] == number {
				page := shardapi.KeyPage{Thumbprints: []shardapi.Thumbprint{claim.Thumbprint}}
				err = errors.Join(err, offline.MarkKeys(&shardapi.MarkKeysRequest{Source: source, Page: page}))
			}
		}
		orders = orders[:0]
		for _, order := range round.orders {
			if order.Creation.Order.ID.Shard() == number {
				orders = append(orders, order)
			}
		}
		if err = errors.Join(err, offline.AddRound(orders)); err != nil {
			return output, err
		}
		if uncommittedCount += len(orders); uncommittedCount < entrySiteCount && index < len(rounds)-1 {
			continue
		}
		run, err := offline.Commit()
		if err != nil {
			return output, err
		}
		if len(run.Entries) != uncommittedCount {
			return output, fmt.Errorf("the state machine finalized %d of %d orders", len(run.Entries), uncommittedCount)
		}
		if len(output.run.Entries) == 0 {
			output.run = *run
		} else {
			output.run.Entries = append(output.run.Entries, run.Entries...)
		}
		uncommittedCount = 0
	}
	return output, nil
}

func (j *Job) fillSequencer(ctx context.Context, offline *sequencer.Offline, queue <-chan *chunk) error {
	for next := range queue {
		runs := make([]sequencerapi.Run, len(next.outputs))
		for number, outputs := range next.outputs {
			select {
			case output := <-outputs:
				runs[number] = output.run
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		rounds := make([]sequencer.OfflineRound, len(next.rounds))
		for index, round := range next.rounds {
			rounds[index] = interleaveRuns(round, runs)
		}
		if err := offline.AddRounds(rounds); err != nil {
			return fmt.Errorf("sequencer: %w", err)
		}
		lastOrders := next.rounds[len(rounds)-1].orders
		j.DoneCount.Store(lastOrders[len(lastOrders)-1].Serial.Index() + 1)
	}
	return offline.AllocateLandmark(slices.MinFunc([]time.Time{j.Population.End.Add(landmarkInterval), time.Now()}, time.Time.Compare))
}

// interleaveRuns removes the entries of source from the start of each shard's run in pending, and returns them as runs in
// the order of their serial numbers. With two shards a run has two entries on average, as at an ordinary rate.
func interleaveRuns(source round, pending []sequencerapi.Run) sequencer.OfflineRound {
	result := sequencer.OfflineRound{Time: source.time}
	for _, order := range source.orders {
		from := &pending[order.Creation.Order.ID.Shard()]
		if len(result.Runs) == 0 || result.Runs[len(result.Runs)-1].Shard != from.Shard {
			result.Runs = append(result.Runs, sequencerapi.Run{Shard: from.Shard, FirstSequence: from.FirstSequence, Entries: from.Entries[:0]})
		}
		last := &result.Runs[len(result.Runs)-1]
		last.Entries = last.Entries[:len(last.Entries)+1]
		from.FirstSequence, from.Entries = from.FirstSequence+1, from.Entries[1:]
	}
	return result
}

// linkOtherNodes gives each node the data of the first replica of its group, or else that of the sequencer.
func (j *Job) linkOtherNodes(sequencerFile string) error {
	sourceFiles := map[string]string{} // by group
	readerSource := sequencerFile
	for _, member := range j.Endpoints.Nodes {
		source := sequencerFile
		if member.Role == config.RoleShard || member.Role == config.RoleSequencer {
			if source = sourceFiles[member.Group]; source == "" {
				sourceFiles[member.Group] = member.ConfigFile
				continue
			}
		} else if member.Role == config.RoleReader { // Only the first derives its summaries.
			source, readerSource = readerSource, member.ConfigFile
		}
		if err := node.CopyPopulatedData(member.ConfigFile, source, LinkTree); err != nil {
			return fmt.Errorf("%s: %w", member.Name, err)
		}
	}
	return nil
}
