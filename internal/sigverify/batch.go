package sigverify

import (
	"sync"
	"time"

	"heliotrope.example/mtca/internal/sigverify/lanes"
	"heliotrope.example/mtca/internal/workerpool"
)

// method is the work that the jobs of one batch share.
type method int

const (
	verifyWithTables method = iota
	verifyWithoutTables
	buildTables
	methodCount
)

// A batch has one method and one curve, so a slow curve delays no job of the other.
const batchKindCount = len(curves) * int(methodCount)

// minFillByMethod is the number of jobs from which lanes.Curve.VerifyBatch is quicker than lanes.Key.Verify,
// including the tables that the latter may need (journal/signature-verification.md).
var minFillByMethod = [methodCount]int{verifyWithTables: 4, verifyWithoutTables: 3, buildTables: 4}

// job is an ECDSA verification in the lanes.
type job struct {
	key       *laneKey
	signature ecdsaSignature
	// input aliases signature. Its verdict is Undecided until a batch has run.
	input  lanes.Signature
	method method
	// cache is set for the method buildTables.
	cache *keyCache
}

func newJob(key *laneKey, signature *ecdsaSignature, cache *keyCache) *job {
	j := &job{key: key, signature: *signature, cache: cache}
	j.input = lanes.Signature{Key: key.point, Digest: j.signature.getDigest(), R: j.signature.r, S: j.signature.s, Result: lanes.Undecided}
	if cache != nil {
		j.method = buildTables
	} else if key.getSize() == 0 {
		j.method = verifyWithoutTables
	}
	return j
}

func (j *job) getKind() int { return j.key.curve.index*int(methodCount) + int(j.method) }

// runBatch sets the verdicts of 1 to lanes.LaneCount jobs of one kind.
func runBatch(jobs []*job, m *metrics) {
	m.batchSizes.Observe(float64(len(jobs)))
	var keys [lanes.LaneCount]*lanes.Key
	var inputs [lanes.LaneCount]*lanes.Signature
	for index, j := range jobs {
		keys[index], inputs[index] = j.key.point, &j.input
	}
	arithmetic, shared := jobs[0].key.curve.getLanes(), jobs[0].method
	isFilled := len(jobs) >= minFillByMethod[shared]
	if shared == buildTables || shared == verifyWithoutTables && !isFilled {
		arithmetic.BuildTables(keys[:len(jobs)])
	}
	if isFilled {
		arithmetic.VerifyBatch(inputs[:len(jobs)])
		return
	}
	for _, input := range inputs[:len(jobs)] {
		input.Result = input.Key.Verify(input.Digest, input.R, input.S)
	}
}

// finishJob is outside runBatch, so that a job that needs the standard library delays no other.
func (v *Verifier) finishJob(j *job) error {
	if j.cache != nil && j.key.getSize() > 0 {
		j.cache.store(j.key.publicKeyInfo, j.key)
	}
	return v.confirmECDSA(j.key, &j.signature, j.input.Result)
}

const (
	// maxBatchDelay bounds the wait for other jobs while cores are spare. An order waits for its CSR, and once more if its account is not cached.
	maxBatchDelay = 5 * time.Millisecond
	// A job waits only if another is expected within its delay. The rate is counted over loadWindow, which is longer than
	// the pauses between the bursts in which requests arrive under load.
	loadWindow = 50 * time.Millisecond
	// knownKeyDelay replaces maxBatchDelay for a key with a table, which signs every request. It suffices for the requests
	// of one tick of the socket loop.
	knownKeyDelay = time.Millisecond
)

// batcher collects the jobs of one kind from concurrent callers. It has no goroutine: the job that fills a
// batch runs it, or else its first job does after a delay.
type batcher struct {
	mutex sync.Mutex
	open  *openBatch // nil if no job waits
	// The jobs since windowStart, and those in the window that ended then.
	windowStart                time.Time
	jobCount, previousJobCount int
}

type openBatch struct {
	jobs  [lanes.LaneCount]*job
	count int
	done  workerpool.Event
}

// getDelay returns how long j may wait for other jobs.
func (j *job) getDelay() time.Duration {
	if j.method == verifyWithTables {
		return knownKeyDelay
	}
	return maxBatchDelay
}

// runInBatch returns when a batch with j has run.
func (b *batcher) runInBatch(j *job, m *metrics) {
	batch, position := b.joinBatch(j)
	switch {
	case batch == nil:
		runBatch([]*job{j}, m)
	case position == lanes.LaneCount-1, position == 0 && b.closeAfterDelay(batch, j):
		defer batch.done.Set() // After a panic the verdicts stay Undecided.
		runBatch(batch.jobs[:batch.count], m)
	default:
		batch.done.Wait()
	}
}

// joinBatch returns nil if the load is too low for j to wait.
func (b *batcher) joinBatch(j *job) (_ *openBatch, position int) {
	now := time.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if elapsed := now.Sub(b.windowStart); elapsed >= 2*loadWindow {
		b.windowStart, b.jobCount, b.previousJobCount = now, 0, 0
	} else if elapsed >= loadWindow {
		b.windowStart, b.jobCount, b.previousJobCount = now, 0, b.jobCount
	}
	b.jobCount++
	if b.open == nil {
		if time.Duration(max(b.jobCount, b.previousJobCount))*j.getDelay() < loadWindow {
			return nil, 0
		}
		b.open = new(openBatch)
	}
	batch := b.open
	batch.jobs[batch.count] = j
	batch.count++
	if batch.count == lanes.LaneCount {
		b.open = nil
	}
	return batch, batch.count - 1
}

// closeAfterDelay reports whether it has closed batch. Otherwise another job has filled it.
func (b *batcher) closeAfterDelay(batch *openBatch, first *job) bool {
	if batch.done.WaitTimeout(first.getDelay()) {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.open != batch {
		return false
	}
	b.open = nil
	return true
}
