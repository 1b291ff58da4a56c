package simenv

import (
	"bytes"
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/walarchive"
)

// ArchiveName is the name of the ArchiveServer for Block.
const ArchiveName = "wal-archive"

const (
	deadConnectionTimeout = 1200 * time.Millisecond
	transferTimeout       = 10 * time.Second
)

var errArchiveUnreachable = errors.New("the archive refused the connection")

// ArchiveServer is a simulated store for the archives of all groups. Its fields may be changed at any time.
type ArchiveServer struct {
	Store *walarchive.MemoryStore
	// Key is that of the archives that Open returns afterwards.
	Key [walarchive.KeySize]byte
	// IsDown fails every call, and IsFull every create.
	IsDown, IsFull bool
	// MaxCreateBytes, unless it is 0, makes a larger create fail after the timeout of a store's client, as on a slow link.
	MaxCreateBytes int
	// ProbeStepCount is the number of writes that precede the first create of each process, as in a bucket.
	ProbeStepCount int
	// ProbingCreateCount counts the creates that have included such writes.
	ProbingCreateCount int
	// HasOpaqueETags means that no listing identifies the content of an object.
	HasOpaqueETags bool
	// Latency is the duration of every call, and WriteLatency is added to that of a create.
	Latency, WriteLatency time.Duration
	// IsUnreadable, unless it is nil, selects the objects that cannot be read.
	IsUnreadable func(name string) bool
	// UnreadableLatency is added to the duration of a read of such an object.
	UnreadableLatency time.Duration
	// IsReadCorrupted, unless it is nil, selects the intact objects that are returned with a wrong bit.
	IsReadCorrupted func(name string) bool
	// InterceptCreate, unless it is nil, sees each create. If it returns true, the caller gets an error, and the object
	// arrives only when deliver is called.
	InterceptCreate func(from, name string, deliver func()) bool
	// InterceptRead, unless it is nil, sees each Get with its name and each List with its prefix. An error fails the call.
	InterceptRead func(from, name string) error
}

// NewArchiveServer returns a server with an empty store.
func NewArchiveServer() *ArchiveServer { return &ArchiveServer{Store: walarchive.NewMemoryStore()} }

// ReplaceStore restarts the server on a copy of store.
func (s *ArchiveServer) ReplaceStore(store *walarchive.MemoryStore) {
	s.Store = store.Clone()
	s.Store.Restart()
}

// CorruptObject flips a bit in the middle of an existing object.
func (s *ArchiveServer) CorruptObject(name string) {
	ctx := context.Background()
	data, getErr := s.Store.Get(ctx, name)
	_, incarnation, listErr := s.Store.List(ctx, "/", "", 1)
	data[len(data)/2] ^= 1
	if err := errors.Join(getErr, listErr, s.Store.Delete(ctx, name), s.Store.Create(ctx, incarnation, name, data)); err != nil {
		panic(err)
	}
}

// Open returns the archive of group as p reaches it. Its snapshots have small parts.
func (s *ArchiveServer) Open(p *Process, group string) *walarchive.Archive {
	archive, err := walarchive.New(walarchive.Options{
		Store: archiveClient{s, p}, Group: group, Key: s.Key[:], CA: "simulation", PartBytes: 4 << 10, Logger: p.Logger,
	})
	if err != nil {
		panic(err)
	}
	return archive
}

type archiveClient struct {
	server  *ArchiveServer
	process *Process
}

// DropArchiveConnections makes a firewall forget both connections of the machine's process to the archive.
func (m *Machine) DropArchiveConnections() {
	if p := m.Process(); p != nil {
		p.deadConnections = [2]bool{true, true}
	}
}

// checkConnection accounts for the duration of a call. As with a wal-archive node, only writes and listings of the log are urgent.
func (c archiveClient) checkConnection(isUrgent bool) error {
	isDead := &c.process.deadConnections[0]
	if isUrgent {
		isDead = &c.process.deadConnections[1]
	}
	if *isDead {
		*isDead = false
		c.process.workDuration += deadConnectionTimeout
		return errors.New("the connection to the archive is unresponsive")
	}
	c.process.workDuration += c.server.Latency + c.process.machine.ArchiveLatency
	if m := c.process.machine; c.server.IsDown || !c.process.IsAlive() || m.environment.blocked[link{m.Name, ArchiveName}] {
		return errArchiveUnreachable
	}
	return nil
}

func (c archiveClient) StartProbe() walarchive.ProbeStep {
	if c.process.probeStepCount >= c.server.ProbeStepCount {
		return nil
	}
	return func(context.Context) (walarchive.ProbeStep, error) {
		if err := c.checkConnection(false); err != nil {
			return nil, err
		}
		c.process.workDuration += c.server.WriteLatency
		c.process.probeStepCount++
		return c.StartProbe(), nil
	}
}

func (c archiveClient) Create(ctx context.Context, incarnation uint64, name string, data []byte) (err error) {
	if c.StartProbe() != nil {
		c.server.ProbingCreateCount++
	}
	for step := c.StartProbe(); step != nil; {
		if step, err = step(ctx); err != nil {
			return err
		}
	}
	if err := c.checkConnection(walarchive.IsLogName(name)); err != nil {
		return err
	}
	c.process.workDuration += c.server.WriteLatency
	if limit := c.server.MaxCreateBytes; limit != 0 && len(data) > limit {
		c.process.workDuration += transferTimeout
		return errors.New("the upload to the archive has timed out")
	}
	if c.server.IsFull {
		return errors.New("the disk of the archive is full")
	}
	if intercept := c.server.InterceptCreate; intercept != nil {
		data := slices.Clone(data)
		deliver := func() { _ = c.server.Store.Create(context.Background(), incarnation, name, data) } // Nobody awaits the result.
		if intercept(c.process.machine.Name, name, deliver) {
			return errors.New("the connection to the archive was reset")
		}
	}
	return c.server.Store.Create(ctx, incarnation, name, data)
}

func (c archiveClient) checkRead(name string, isUrgent bool) error {
	if err := c.checkConnection(isUrgent); err != nil || c.server.InterceptRead == nil {
		return err
	}
	return c.server.InterceptRead(c.process.machine.Name, name)
}

func (c archiveClient) Get(ctx context.Context, name string) ([]byte, error) {
	if err := c.checkRead(name, false); err != nil {
		return nil, err
	}
	if c.server.IsUnreadable != nil && c.server.IsUnreadable(name) {
		c.process.workDuration += c.server.UnreadableLatency
		return nil, errors.New("the archive cannot read the object")
	}
	data, err := c.server.Store.Get(ctx, name)
	if err == nil && c.server.IsReadCorrupted != nil && c.server.IsReadCorrupted(name) {
		data[len(data)/2] ^= 1
	}
	return data, err
}

func (c archiveClient) List(ctx context.Context, prefix, startAfter string, limit int) ([]string, uint64, error) {
	if err := c.checkRead(prefix, walarchive.IsLogName(prefix)); err != nil {
		return nil, 0, err
	}
	return c.server.Store.List(ctx, prefix, startAfter, limit)
}

func (c archiveClient) IsListedWithContent(ctx context.Context, name string, data []byte) bool {
	if c.checkRead(path.Dir(name)+"/", true) != nil || c.server.HasOpaqueETags {
		return false
	}
	stored, err := c.server.Store.Get(ctx, name)
	return err == nil && bytes.Equal(stored, data)
}

func (c archiveClient) Delete(ctx context.Context, name string) error {
	if err := c.checkConnection(false); err != nil {
		return err
	}
	return c.server.Store.Delete(ctx, name)
}
