package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/rpc"
)

const (
	// attemptTimeout is the wait for one shard, and recordTimeout, which outlasts a failover, that for all.
	attemptTimeout = 750 * time.Millisecond
	recordTimeout  = 3 * time.Second
	retryInterval  = time.Second
	// maxAppendSize is the size after which a request gets no further record.
	maxAppendSize = 256 << 10

	// The bytes of rejections and other repeatable events that a node records for one network, and for all.
	networkBytesPerSecond, networkBurstBytes = 64, 1 << 20
	totalBytesPerSecond, totalBurstBytes     = 4 << 10, 16 << 20
	// Beyond them, each summaryInterval has one record for each of maxSummaryCount networks, and one for the others.
	summaryInterval = time.Minute
	maxSummaryCount = 256
	// maxRejectionCount bounds the rejections that are being stored.
	maxRejectionCount = 1024
	// maxSpooledCount is the number of files at which the spool accepts no more rejections.
	maxSpooledCount = 20_000
)

// RecorderConfig configures a Recorder.
type RecorderConfig struct {
	Node string
	// CANumber is that of all records of a sequencer replica, and 0 on other nodes.
	CANumber uint8
	// ListShards returns the shards that accept records. If it is nil, records go only to Logger.
	ListShards func() []rpc.Caller
	// FirstShard is the index in ListShards that is tried first.
	FirstShard     int
	SpoolDirectory string
	Now            func() time.Time
	// CheckClock returns an error while Now may be wrong. It may be nil.
	CheckClock func() error
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Recorder sends the records of one node to any shard, and keeps them on the node's disk while none responds. Its methods
// set the time and the NodeDetail's ID and Node of a record, and are safe for concurrent use.
type Recorder struct {
	config    RecorderConfig
	processID uint64
	startTime time.Time
	spool     spool
	spooled   chan struct{}
	nextShard atomic.Int64
	isFailing atomic.Bool // the last attempt to reach a shard failed

	networkBudget  *Budget
	totalBudget    *rate.Limiter
	rejectionSlots *semaphore.Weighted
	omittedTotal   prometheus.Counter
	mutex          sync.Mutex
	omitted        map[uint64]*omission // by network; 0 stands for those beyond maxSummaryCount
}

type omission struct {
	address []byte // of the first rejection
	count   int
}

// NewRecorder returns a recorder, which needs Run.
func NewRecorder(config RecorderConfig) (*Recorder, error) {
	r := &Recorder{
		config: config, processID: rand.Uint64(), startTime: time.Now(),
		spool: spool{directory: config.SpoolDirectory, writeSlots: make(chan struct{}, maxWriteCount)}, spooled: make(chan struct{}, 1), omitted: map[uint64]*omission{},
		networkBudget: NewBudget(time.Second/networkBytesPerSecond, networkBurstBytes), totalBudget: rate.NewLimiter(totalBytesPerSecond, totalBurstBytes),
		rejectionSlots: semaphore.NewWeighted(maxRejectionCount),
	}
	factory := promauto.With(config.Registerer)
	r.omittedTotal = factory.NewCounter(prometheus.CounterOpts{
		Name: "mtca_audit_omitted_records_total", Help: "Repeatable requests that the audit trail counts but does not describe.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "mtca_audit_spooled_files", Help: "Files of audit records that only this node's disk stores."},
		func() float64 { return float64(r.spool.fileCount.Load()) })
	r.nextShard.Store(int64(config.FirstShard))
	paths, err := r.spool.listFiles()
	r.spool.fileCount.Store(int64(len(paths)))
	return r, err
}

// Record returns once a shard has committed records or, after recordTimeout, the node's disk stores them.
func (r *Recorder) Record(records ...*Record) error {
	if r.isFailing.Load() { // An outage should not slow each step of its repair.
		return r.store(r.Encode(records...), attemptTimeout)
	}
	return r.store(r.Encode(records...), recordTimeout)
}

// RecordInRequest is Record within the deadline of a subscriber's request: it tries one shard, or none during an outage.
func (r *Recorder) RecordInRequest(record *Record) error {
	return r.store(r.Encode(record), r.getRequestTimeout())
}

func (r *Recorder) getRequestTimeout() time.Duration {
	if r.isFailing.Load() {
		return 0
	}
	return attemptTimeout
}

// Spool returns once the node's disk stores records or, if that fails, a shard.
func (r *Recorder) Spool(records ...*Record) error { return r.store(r.Encode(records...), 0) }

// StartRejection is Record for an event that anybody at address can repeat. Beyond the budgets it only counts the event.
// It does not block, and closes the channel once either has happened.
func (r *Recorder) StartRejection(address netip.Addr, record *Record) <-chan struct{} {
	record.Address = EncodeAddress(address)
	encoded, done := r.Encode(record), make(chan struct{})
	if !r.takeBytes(address, len(encoded)) || !r.rejectionSlots.TryAcquire(1) {
		r.countOmission(address)
		close(done)
		return done
	}
	go func() {
		defer r.rejectionSlots.Release(1)
		defer close(done)
		if r.store(encoded, r.getRequestTimeout()) != nil {
			r.countOmission(address)
		}
	}()
	return done
}

// AdmitRecord reports whether the budgets allow a record of size bytes for an event that the client at address can repeat
// without limit. Otherwise it counts the event.
func (r *Recorder) AdmitRecord(address netip.Addr, size int) bool {
	isAdmitted := r.takeBytes(address, size)
	if !isAdmitted {
		r.countOmission(address)
	}
	return isAdmitted
}

func (r *Recorder) takeBytes(address netip.Addr, size int) bool {
	return r.spool.fileCount.Load() < maxSpooledCount && r.networkBudget.Take(admission.IdentifyAddress(address).Network, size) &&
		r.totalBudget.AllowN(time.Now(), size)
}

func (r *Recorder) countOmission(address netip.Addr) {
	network := admission.IdentifyAddress(address).Network
	r.omittedTotal.Inc()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.omitted[network] == nil && len(r.omitted) >= maxSummaryCount {
		network, address = 0, netip.Addr{}
	}
	if r.omitted[network] == nil {
		r.omitted[network] = &omission{address: EncodeAddress(address)}
	}
	r.omitted[network].count++
}

func (r *Recorder) getUptime() *Uptime { return &Uptime{r.processID, time.Since(r.startTime)} }

// Encode returns records without storing them.
func (r *Recorder) Encode(records ...*Record) (encoded []byte) {
	isUnconfirmed, now := r.config.CheckClock != nil && r.config.CheckClock() != nil, r.config.Now()
	for _, record := range records {
		if record.NodeDetail == nil {
			record.NodeDetail = new(NodeDetail)
		}
		record.Time, record.NodeDetail.ID, record.NodeDetail.Node = now.Unix(), rand.Uint64(), r.config.Node
		if record.NodeDetail.Nanosecond = now.Nanosecond(); isUnconfirmed {
			record.NodeDetail.Uptime = r.getUptime()
		}
		record.CANumber = cmp.Or(record.CANumber, r.config.CANumber)
		encoded, _ = record.MarshalMsg(encoded) // A Record has no field whose encoding can fail.
	}
	return encoded
}

func (r *Recorder) store(encoded []byte, timeout time.Duration) error {
	if r.config.ListShards == nil {
		return VisitRecords(encoded, func(record *Record, _ []byte) { r.config.Logger.Info("audit record", "record", record.Describe(nil)) })
	}
	if timeout > 0 && r.send(context.Background(), encoded, timeout) == nil {
		return nil
	}
	err := r.spool.writeFile(encoded)
	if err != nil && timeout == 0 && r.send(context.Background(), encoded, attemptTimeout) == nil {
		return nil
	}
	select {
	case r.spooled <- struct{}{}:
	default:
	}
	return err
}

// Send returns nil once a shard has committed the encoded records. It is for a caller that keeps them durably until then.
func (r *Recorder) Send(ctx context.Context, encoded []byte) error {
	return r.send(ctx, encoded, recordTimeout)
}

// send tries the shards in turn, starting with the one that last responded.
func (r *Recorder) send(ctx context.Context, encoded []byte, timeout time.Duration) (err error) {
	shards, deadline := r.config.ListShards(), time.Now().Add(timeout)
	err = fmt.Errorf("%w: no shard was asked within %v", rpc.ErrUnavailable, timeout)
	for rejectedCount := 0; rejectedCount < len(shards) && time.Now().Before(deadline); {
		next := r.nextShard.Load()
		if err = r.appendRecords(ctx, shards[next%int64(len(shards))], encoded, attemptTimeout); err == nil {
			break
		}
		if r.nextShard.CompareAndSwap(next, next+1); !errors.Is(err, rpc.ErrUnavailable) {
			rejectedCount++
		}
	}
	r.isFailing.Store(err != nil)
	return err
}

// appendRecords stores encoded records on shard, in requests of bounded size that each take at most timeout.
func (r *Recorder) appendRecords(ctx context.Context, shard rpc.Caller, encoded []byte, timeout time.Duration) error {
	var sizes []int
	hasUptime := false
	err := VisitRecords(encoded, func(decoded *Record, record []byte) {
		hasUptime = hasUptime || decoded.NodeDetail != nil && decoded.NodeDetail.Uptime != nil
		if len(sizes) == 0 || sizes[len(sizes)-1] >= maxAppendSize {
			sizes = append(sizes, 0)
		}
		sizes[len(sizes)-1] += len(record)
	})
	for ; len(sizes) > 0 && err == nil; encoded, sizes = encoded[sizes[0]:], sizes[1:] {
		request := &AppendRequest{Records: encoded[:sizes[0]]}
		if hasUptime {
			request.Uptime = r.getUptime()
		}
		_, err = Append.CallContext(ctx, shard, request, timeout)
	}
	return err
}

// Run sends the spooled records and the counts of omitted rejections, until ctx ends.
func (r *Recorder) Run(ctx context.Context) {
	summaries := time.NewTicker(summaryInterval)
	defer summaries.Stop()
	var lastError error
	for ctx.Err() == nil {
		err := r.spool.drain(func(records []byte) error { return r.send(ctx, records, attemptTimeout) }, r.recordCorruption)
		var retry <-chan time.Time
		spooled := r.spooled
		if err != nil && ctx.Err() == nil {
			retry, spooled = time.After(retryInterval), nil
			if lastError == nil {
				r.config.Logger.Info("audit records wait on this node's disk", "reason", err)
			}
		}
		lastError = err
		select {
		case <-ctx.Done():
		case <-retry:
		case <-spooled:
		case <-summaries.C:
			r.summarize()
		}
	}
}

// recordCorruption marks the gap in the trail.
func (r *Recorder) recordCorruption(cause error) {
	r.config.Logger.Error("audit records are lost", "error", errors.Join(cause, r.Spool(NewNodeRecord(KindRecordsOmitted, nil, cause))))
}

// Finish waits for the rejections in progress, and spools the counts of the omitted ones. Later rejections are not stored.
func (r *Recorder) Finish() {
	_ = r.rejectionSlots.Acquire(context.Background(), maxRejectionCount) // The context never ends.
	r.summarize()
}

// summarize spools the counts of the rejections that were omitted since the last call.
func (r *Recorder) summarize() {
	if r.spool.fileCount.Load() >= maxSpooledCount { // The counts keep growing in memory.
		return
	}
	r.mutex.Lock()
	var records []*Record
	for _, omitted := range r.omitted {
		records = append(records, &Record{
			Kind: KindRecordsOmitted, Address: omitted.address, NodeDetail: &NodeDetail{Message: fmt.Sprintf(`{"count":%d}`, omitted.count)},
		})
	}
	clear(r.omitted)
	r.mutex.Unlock()
	if len(records) == 0 {
		return
	}
	if err := r.Spool(records...); err != nil {
		r.config.Logger.Error("storing the counts of omitted audit records failed", "error", err)
	}
}
