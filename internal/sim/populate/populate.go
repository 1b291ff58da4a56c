// Package populate gives a new development cluster the state that days of ordinary traffic leave, in minutes. It builds the
// requests that frontends would send, and applies them with past times to one replica of each Raft group through the real
// state machines. The other nodes get links to those files. journal/aged-population.md has the alternatives.
package populate

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/node/offline"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/shard"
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
	// Groups names the Raft groups to fill. Readers and mirrors go with the sequencer. What the groups have in common
	// derives from Population, so separate jobs may fill them on separate machines.
	Groups []string

	// DoneCount is the number of sites that the first of Groups has stored. It may be read during Run.
	DoneCount atomic.Uint64
}

// ListGroups returns the names of the Raft groups of endpoints.
func ListGroups(endpoints *devcluster.Endpoints) (groups []string) {
	for _, member := range endpoints.Nodes {
		if member.Role == config.RoleShard || member.Role == config.RoleSequencer {
			groups = append(groups, member.Group)
		}
	}
	return slices.Compact(groups)
}

// listFirstNodes returns the nodes with role. Of a Raft group it lists only the first replica.
func (j *Job) listFirstNodes(role config.Role) (nodes []devcluster.Node) {
	for index, member := range j.Endpoints.Nodes {
		isLaterReplica := (role == config.RoleShard || role == config.RoleSequencer) && index > 0 && j.Endpoints.Nodes[index-1].Group == member.Group
		if member.Role == role && !isLaterReplica {
			nodes = append(nodes, member)
		}
	}
	return nodes
}

// Run fills the data directories of Groups. After an error they must be deleted.
func (j *Job) Run(ctx context.Context) error {
	shards := j.listFirstNodes(config.RoleShard)
	replicas := append(shards, j.listFirstNodes(config.RoleSequencer)...)
	j.Population.ShardCount = len(shards)
	builder, err := j.newRequestBuilder()
	if err != nil || len(j.Groups) == 0 {
		return err
	}
	var selected []int // indexes in replicas, and so shard numbers
	for _, group := range j.Groups {
		index := slices.IndexFunc(replicas, func(replica devcluster.Node) bool { return replica.Group == group })
		if index < 0 || slices.Contains(selected, index) {
			return fmt.Errorf("the group %q is unknown or repeated, expected some of %v", group, ListGroups(j.Endpoints))
		}
		if files, _ := os.ReadDir(replicas[index].DataDirectory); len(files) > 0 {
			return fmt.Errorf("%s is not empty", replicas[index].DataDirectory)
		}
		selected = append(selected, index)
	}
	stages, stageCtx := errgroup.WithContext(ctx)
	queues := make([]chan []round, len(selected))
	for position, index := range selected {
		queues[position] = make(chan []round, queuedChunkCount)
		chunks := j.receiveChunks(queues[position], position == 0)
		stages.Go(func() error {
			if index == len(shards) {
				return j.fillSequencer(replicas[index].ConfigFile, chunks)
			}
			return offline.PopulateShard(replicas[index].ConfigFile, func(state *shard.Offline) error { return j.fillShard(state, uint16(index), chunks) })
		})
	}
	stages.Go(func() error { return j.buildChunks(stageCtx, builder, queues) })
	if err := stages.Wait(); err != nil {
		return err
	}
	return j.linkOtherNodes(replicas[len(shards)])
}

// receiveChunks yields the values of queue, each of which is consecutive rounds.
func (j *Job) receiveChunks(queue <-chan []round, isCounted bool) iter.Seq[[]round] {
	return func(yield func([]round) bool) {
		for rounds := range queue {
			if !yield(rounds) {
				return
			}
			if orders := rounds[len(rounds)-1].orders; isCounted {
				j.DoneCount.Store(orders[len(orders)-1].Serial.Index() + 1)
			}
		}
	}
}

// newRequestBuilder also completes Population from the first log entry.
func (j *Job) newRequestBuilder() (*requestBuilder, error) {
	if err := j.Population.Check(); err != nil {
		return nil, err
	}
	frontendFile := j.listFirstNodes(config.RoleFrontend)[0].ConfigFile
	settings, settingsErr := config.LoadNode(frontendFile)
	policy, policyErr := offline.LoadIssuancePolicy(frontendFile)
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
func (j *Job) buildChunks(ctx context.Context, builder *requestBuilder, queues []chan []round) error {
	defer func() {
		for _, queue := range queues {
			close(queue)
		}
	}()
	chunkRoundCount := max(chunkSiteCount/j.Population.RoundSize, 1)
	for first, end := uint32(0), j.Population.CountRounds(); first < end; first += chunkRoundCount {
		built := make([]round, min(chunkRoundCount, end-first))
		var workers errgroup.Group
		workers.SetLimit(runtime.GOMAXPROCS(0))
		for offset := range built {
			workers.Go(func() (err error) {
				built[offset], err = builder.buildRound(first + uint32(offset))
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

func (j *Job) fillShard(state *shard.Offline, number uint16, chunks iter.Seq[[]round]) error {
	for rounds := range chunks {
		if err := applyChunk(state, number, j.Population.ShardCount, rounds); err != nil {
			return fmt.Errorf("shard %d: %w", number+1, err)
		}
	}
	err := state.AdvanceTime(time.Now())
	for source := range uint16(j.Population.ShardCount) {
		if slices.Contains(shardapi.ListWitnesses(source, j.Population.ShardCount), number) {
			page := shardapi.KeyPage{End: shardapi.KeyCursor{IsComplete: true}}
			err = errors.Join(err, state.MarkKeys(&shardapi.MarkKeysRequest{Source: source, Page: page}))
		}
	}
	return err
}

// applyChunk applies the requests of rounds that go to the shard with number.
func applyChunk(state *shard.Offline, number uint16, shardCount int, rounds []round) (err error) {
	var orders []*shard.OfflineOrder
	uncommittedCount := 0
	for index, round := range rounds {
		err = state.AdvanceTime(round.time)
		for _, claim := range round.claims {
			source := claim.NewAccount.ID.Shard()
			if witnesses := shardapi.ListWitnesses(source, shardCount); source == number {
				err = errors.Join(err, state.ClaimKey(claim))
			} else if len(witnesses) > 0 && witnesses[0] == number {
				page := shardapi.KeyPage{Thumbprints: []shardapi.Thumbprint{claim.Thumbprint}}
				err = errors.Join(err, state.MarkKeys(&shardapi.MarkKeysRequest{Source: source, Page: page}))
			}
		}
		orders = orders[:0]
		for _, order := range round.orders {
			if order.Creation.Order.ID.Shard() == number {
				orders = append(orders, order)
			}
		}
		if err = errors.Join(err, state.AddRound(orders)); err != nil {
			return err
		}
		if uncommittedCount += len(orders); uncommittedCount < entrySiteCount && index < len(rounds)-1 {
			continue
		}
		if err := state.Commit(uncommittedCount); err != nil {
			return err
		}
		uncommittedCount = 0
	}
	return nil
}

func (j *Job) fillSequencer(configFile string, chunks iter.Seq[[]round]) error {
	var mirrorFiles []string
	for _, mirror := range j.listFirstNodes(config.RoleMirror) {
		mirrorFiles = append(mirrorFiles, mirror.ConfigFile)
	}
	return offline.PopulateSequencer(configFile, mirrorFiles, landmarkInterval, func(state *sequencer.Offline) error {
		nextSequences := make([]uint64, j.Population.ShardCount)
		for rounds := range chunks {
			submitted := make([]sequencer.OfflineRound, len(rounds))
			for index, round := range rounds {
				submitted[index] = buildRuns(round, nextSequences)
			}
			if err := state.AddRounds(submitted); err != nil {
				return fmt.Errorf("sequencer: %w", err)
			}
		}
		if err := state.CertifyRounds(); err != nil {
			return fmt.Errorf("sequencer: %w", err)
		}
		return state.AllocateLandmark(slices.MinFunc([]time.Time{j.Population.End.Add(landmarkInterval), time.Now()}, time.Time.Compare))
	})
}

// buildRuns returns the entries of source as runs in the order of their serial numbers, and advances nextSequences, which has
// an element for each shard. With two shards a run has two entries on average, as at an ordinary rate.
func buildRuns(source round, nextSequences []uint64) sequencer.OfflineRound {
	result := sequencer.OfflineRound{Time: source.time}
	for _, order := range source.orders {
		number, issuance := order.Creation.Order.ID.Shard(), &order.Finalization.Issuance
		if len(result.Runs) == 0 || result.Runs[len(result.Runs)-1].Shard != number {
			result.Runs = append(result.Runs, sequencerapi.Run{Shard: number, FirstSequence: nextSequences[number]})
		}
		last := &result.Runs[len(result.Runs)-1]
		last.Entries = append(last.Entries, sequencerapi.RunEntry{Entry: issuance.Entry, LeafHash: issuance.LeafHash, Deadline: source.time.Add(shardapi.CAALifetime).Unix()})
		nextSequences[number]++
	}
	return result
}

// linkOtherNodes gives each replica of Groups the data of its group's first one, and readers and mirrors that of the sequencer.
func (j *Job) linkOtherNodes(firstSequencer devcluster.Node) error {
	sourceFiles := map[string]string{} // by group
	readerSource := firstSequencer.ConfigFile
	for _, member := range j.Endpoints.Nodes {
		source, isReplica := firstSequencer.ConfigFile, member.Role == config.RoleShard || member.Role == config.RoleSequencer
		switch {
		case isReplica && !slices.Contains(j.Groups, member.Group), !isReplica && !slices.Contains(j.Groups, firstSequencer.Group):
			continue
		case isReplica:
			if source = sourceFiles[member.Group]; source == "" {
				sourceFiles[member.Group] = member.ConfigFile
				continue
			}
		case member.Role == config.RoleReader: // Only the first derives its summaries.
			source, readerSource = readerSource, member.ConfigFile
		}
		if err := offline.CopyPopulatedData(member.ConfigFile, source, LinkTree); err != nil {
			return fmt.Errorf("%s: %w", member.Name, err)
		}
	}
	return nil
}
