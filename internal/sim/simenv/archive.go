package simenv

import (
	"context"
	"errors"
	"slices"

	"heliotrope.example/mtca/internal/walarchive"
)

// ArchiveName is the name of the ArchiveServer for Block.
const ArchiveName = "wal-archive"

var errArchiveUnreachable = errors.New("the archive refused the connection")

// ArchiveServer is a simulated store for the archives of all groups. Its fields may be changed at any time.
type ArchiveServer struct {
	Store *walarchive.MemoryStore
	// IsDown fails every call, and IsFull every create.
	IsDown, IsFull bool
	// InterceptCreate, unless it is nil, sees each create. If it returns true, the caller gets an error, and the object
	// arrives only when deliver is called.
	InterceptCreate func(from, name string, deliver func()) bool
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
		Store: archiveClient{s, p}, Group: group, Key: make([]byte, walarchive.KeySize), CA: "simulation", PartBytes: 4 << 10, Logger: p.Logger,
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

func (c archiveClient) checkConnection() error {
	if m := c.process.machine; c.server.IsDown || !c.process.IsAlive() || m.environment.blocked[link{m.Name, ArchiveName}] {
		return errArchiveUnreachable
	}
	return nil
}

func (c archiveClient) Create(ctx context.Context, incarnation uint64, name string, data []byte) error {
	if err := c.checkConnection(); err != nil {
		return err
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

func (c archiveClient) Get(ctx context.Context, name string) ([]byte, error) {
	if err := c.checkConnection(); err != nil {
		return nil, err
	}
	return c.server.Store.Get(ctx, name)
}

func (c archiveClient) List(ctx context.Context, prefix, startAfter string, limit int) ([]string, uint64, error) {
	if err := c.checkConnection(); err != nil {
		return nil, 0, err
	}
	return c.server.Store.List(ctx, prefix, startAfter, limit)
}

func (c archiveClient) Delete(ctx context.Context, name string) error {
	if err := c.checkConnection(); err != nil {
		return err
	}
	return c.server.Store.Delete(ctx, name)
}
