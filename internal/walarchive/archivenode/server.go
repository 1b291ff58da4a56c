package archivenode

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/internal/walarchive"
	"heliotrope.example/mtca/internal/walarchive/archiveapi"
)

const (
	// maxGroupCalls bounds the calls of one group, so that a stalled disk accumulates no memory and no group delays
	// another. Five replicas that replay at once make about 40.
	maxGroupCalls = 128
	checkInterval = time.Second
	// failureLifetime is how long the status shows a failed call. A leader repeats one at least every second.
	failureLifetime = 3 * time.Second
)

// Config configures a Server.
type Config struct {
	Disk DiskOptions
	Mux  *rpc.Mux
	// GetGroup returns the Raft group of the replica with that name.
	GetGroup   func(nodeName string) string
	Registerer prometheus.Registerer
}

// Status describes a running server.
type Status struct {
	// Reason is why the store cannot be read, and Fault a recent failure of a call.
	Reason string `json:"-"`
	Fault  string `json:"-"`
	// ObjectCounts has an element for each group.
	ObjectCounts   map[string]int `json:"object_counts"`
	AvailableBytes uint64         `json:"available_bytes"`
}

// Server responds to the calls of replicas from a DiskStore.
type Server struct {
	config Config
	store  *DiskStore
	stop   context.CancelFunc

	writtenBytes  prometheus.Counter
	failures      *prometheus.CounterVec
	callSeconds   *prometheus.HistogramVec
	objectCounts  *prometheus.GaugeVec
	checkedStatus atomic.Pointer[Status]
	lastFailure   atomic.Pointer[failure]

	mutex      sync.Mutex
	callCounts map[string]int // by group; nil after Close
	goroutines sync.WaitGroup
}

type failure struct {
	text string
	time time.Time
}

// Start registers the handlers, and reads the directory in the background.
func Start(config Config) *Server {
	ctx, stop := context.WithCancel(context.Background())
	s := &Server{config: config, store: NewDiskStore(config.Disk), stop: stop, callCounts: map[string]int{}}
	s.checkedStatus.Store(&Status{Reason: "reading the list of objects"})
	s.registerMetrics()
	handleMethod(s, archiveapi.Create, "create", func(request *archiveapi.CreateRequest) string { return request.Name }, s.createObject)
	handleMethod(s, archiveapi.List, "list", func(request *archiveapi.ListRequest) string { return request.Prefix }, s.listObjects)
	getName := func(request *archiveapi.NameRequest) string { return request.Name }
	handleMethod(s, archiveapi.Get, "get", getName, s.getObject)
	handleMethod(s, archiveapi.Delete, "delete", getName, func(request *archiveapi.NameRequest) (*rpc.Empty, error) {
		return &rpc.Empty{}, s.store.Delete(context.Background(), request.Name)
	})
	s.goroutines.Go(func() {
		for isRunning := true; isRunning; isRunning = timeutil.Sleep(ctx, checkInterval) == nil {
			s.checkDisk()
		}
	})
	return s
}

func (s *Server) registerMetrics() {
	factory := promauto.With(s.config.Registerer)
	s.writtenBytes = factory.NewCounter(prometheus.CounterOpts{
		Name: "mtca_wal_archive_written_bytes_total", Help: "Bytes of the objects that the node has stored.",
	})
	s.failures = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "mtca_wal_archive_failures_total", Help: "Calls that have failed.",
	}, []string{"operation"})
	s.callSeconds = factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "mtca_wal_archive_call_seconds", Help: "Duration of a call.", Buckets: prometheus.ExponentialBuckets(100e-6, 4, 9),
	}, []string{"operation"})
	s.objectCounts = factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "mtca_wal_archive_objects", Help: "Stored objects of a Raft group.",
	}, []string{"raft_group"})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "mtca_wal_archive_available_bytes", Help: "Free space on the node's disk.",
	}, func() float64 { return float64(s.checkedStatus.Load().AvailableBytes) })
}

func (s *Server) checkDisk() {
	objectCounts, err := s.store.CheckDirectory()
	status := &Status{ObjectCounts: objectCounts}
	if err != nil {
		status.Reason = "the directory of objects is unusable: " + err.Error()
	}
	if usage, err := s.config.Disk.FS.GetDiskUsage(s.config.Disk.Directory); err == nil {
		status.AvailableBytes = usage.AvailBytes
	}
	for group, count := range objectCounts {
		s.objectCounts.WithLabelValues(group).Set(float64(count))
	}
	for group := range s.checkedStatus.Swap(status).ObjectCounts {
		if _, exists := objectCounts[group]; !exists {
			s.objectCounts.DeleteLabelValues(group)
		}
	}
}

// GetStatus does not wait for the disk.
func (s *Server) GetStatus() Status {
	status := *s.checkedStatus.Load()
	if last := s.lastFailure.Load(); last != nil && time.Since(last.time) < failureLifetime {
		status.Fault = last.text
	}
	return status
}

// Close rejects further calls, and waits for those in progress.
func (s *Server) Close() error {
	s.mutex.Lock()
	s.callCounts = nil
	s.mutex.Unlock()
	s.stop()
	s.goroutines.Wait()
	s.store.Close()
	return nil
}

// handleMethod runs each authorized call on a goroutine of its own.
func handleMethod[Request, Reply any](s *Server, method *rpc.Method[Request, Reply], operation string,
	getName func(*Request) string, serve func(*Request) (*Reply, error),
) {
	seconds := s.callSeconds.WithLabelValues(operation)
	failures := s.failures.WithLabelValues(operation)
	method.HandleFrom(s.config.Mux, func(nodeName string, request *Request, reply func(*Reply, error)) {
		group := s.config.GetGroup(nodeName)
		if name := getName(request); !strings.HasPrefix(name, group+"/") || !walarchive.IsObjectName(name) && !walarchive.IsObjectPrefix(name) {
			reply(nil, fmt.Errorf("%w: %s may not access %.200q, which is no object of its group", rpc.ErrRejected, nodeName, name))
			return
		}
		err := s.startCall(group, func() {
			startTime := time.Now()
			result, err := serve(request)
			seconds.Observe(time.Since(startTime).Seconds())
			if err != nil {
				failures.Inc()
				err = s.recordFailure(operation, err)
			}
			reply(result, err)
		})
		if err != nil {
			reply(nil, err)
		}
	})
}

func (s *Server) startCall(group string, run func()) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.callCounts == nil {
		return fmt.Errorf("%w: the node is stopping", rpc.ErrUnavailable)
	}
	if s.callCounts[group] >= maxGroupCalls {
		return fmt.Errorf("%w: %d calls of %s are waiting for the disk", rpc.ErrOverloaded, maxGroupCalls, group)
	}
	s.callCounts[group]++
	s.goroutines.Go(func() {
		run()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.callCounts != nil {
			s.callCounts[group]--
		}
	})
	return nil
}

// recordFailure returns the error for the caller.
func (s *Server) recordFailure(operation string, err error) error {
	text := fmt.Sprintf("%s failed: %v", operation, err)
	if durablefile.IsDiskFull(err) {
		text = "the disk is full: " + err.Error()
	}
	previous := s.lastFailure.Swap(&failure{text, time.Now()})
	if previous == nil || time.Since(previous.time) >= failureLifetime {
		s.config.Disk.Logger.Error("a call of the WAL archive failed", "operation", operation, "error", err)
	}
	return errors.New(text)
}

func (s *Server) createObject(request *archiveapi.CreateRequest) (*archiveapi.CreateReply, error) {
	err := s.store.Create(context.Background(), request.Incarnation, request.Name, request.Data)
	switch {
	case errors.Is(err, walarchive.ErrExists):
		return &archiveapi.CreateReply{Exists: true}, nil
	case errors.Is(err, walarchive.ErrIncarnationChanged):
		return &archiveapi.CreateReply{IsOtherIncarnation: true}, nil
	case err != nil:
		return nil, err
	}
	s.writtenBytes.Add(float64(len(request.Data)))
	if request.ListLimit == 0 {
		return &archiveapi.CreateReply{}, nil
	}
	prefix, _ := path.Split(request.Name)
	list, err := s.listObjects(&archiveapi.ListRequest{Prefix: prefix, Limit: request.ListLimit})
	return &archiveapi.CreateReply{List: *list}, err
}

func (s *Server) getObject(request *archiveapi.NameRequest) (*archiveapi.GetReply, error) {
	data, err := s.store.Get(context.Background(), request.Name)
	if errors.Is(err, walarchive.ErrNotFound) {
		return &archiveapi.GetReply{}, nil
	}
	return &archiveapi.GetReply{Exists: true, Data: data}, err
}

func (s *Server) listObjects(request *archiveapi.ListRequest) (*archiveapi.ListReply, error) {
	names, incarnation, err := s.store.List(context.Background(), request.Prefix, request.StartAfter, request.Limit)
	return &archiveapi.ListReply{Names: names, Incarnation: incarnation}, err
}
