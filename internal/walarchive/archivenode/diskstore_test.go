package archivenode

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/walarchive"
	"heliotrope.example/mtca/internal/walarchive/archiveapi"
)

const logPrefix = "shard-1/log/"

func makeOptions(fs vfs.FS, directory string) DiskOptions {
	return DiskOptions{FS: fs, Directory: directory, Logger: slog.New(slog.DiscardHandler)}
}

func listLog(t testing.TB, store walarchive.Store) (names []string, incarnation uint64) {
	t.Helper()
	names, incarnation, err := store.List(t.Context(), logPrefix, "", 10)
	testutil.RequireNoError(t, err)
	return names, incarnation
}

// createObject uses the current incarnation. The content of the object is its name.
func createObject(t testing.TB, store walarchive.Store, name string) error {
	_, incarnation, err := store.List(t.Context(), logPrefix, "", 1)
	if err != nil {
		return err
	}
	return store.Create(t.Context(), incarnation, name, []byte(name))
}

// Each operation of the disk fails in turn, and the power is cut at each too. An acknowledged or listed object must
// survive, and no object may be incomplete.
func TestObjectsSurviveAnyFailureAndCrash(t *testing.T) {
	for failingOperation, isReached := 0, true; isReached; failingOperation++ {
		isReached = false
		disk := vfs.NewCrashableMem()
		var durableNames []string
		checkCrash := func() {
			restarted := NewDiskStore(makeOptions(disk.CrashClone(vfs.CrashCloneCfg{}), "/data/objects"))
			names, _ := listLog(t, restarted)
			for _, name := range slices.Concat(names, durableNames) {
				if data, err := restarted.Get(t.Context(), name); err != nil || string(data) != name {
					t.Fatalf("with failing operation %d, %s is %q, %v after a crash", failingOperation, name, data, err)
				}
			}
		}
		operationCount := 0
		store := NewDiskStore(makeOptions(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			checkCrash()
			operationCount++
			if operationCount-1 != failingOperation {
				return nil
			}
			isReached = true
			return syscall.EIO
		})), "/data/objects"))
		for _, name := range []string{logPrefix + "3", logPrefix + "1", logPrefix + "2"} {
			err := createObject(t, store, name)
			if err != nil {
				err = createObject(t, store, name)
			}
			if err != nil && !errors.Is(err, walarchive.ErrExists) {
				t.Fatalf("with failing operation %d, the second attempt fails: %v", failingOperation, err)
			}
			durableNames = append(durableNames, name)
			checkCrash()
		}
	}
}

func TestLostFilesStartANewIncarnation(t *testing.T) {
	calls := map[string]func(*DiskStore, uint64) error{
		"Create": func(store *DiskStore, incarnation uint64) error {
			if err := store.Create(t.Context(), incarnation, logPrefix+"1", nil); !errors.Is(err, walarchive.ErrIncarnationChanged) {
				return fmt.Errorf("error = %w, expected ErrIncarnationChanged", err)
			}
			return nil
		},
		"Get": func(store *DiskStore, _ uint64) error {
			if _, err := store.Get(t.Context(), logPrefix+"1"); !errors.Is(err, walarchive.ErrNotFound) {
				return fmt.Errorf("error = %w, expected ErrNotFound", err)
			}
			return nil
		},
		"List": func(*DiskStore, uint64) error { return nil },
	}
	for _, deleted := range []string{"data/objects/" + logPrefix + formatSegmentName(1), "data/objects/" + logPrefix, "data/objects/shard-1", "data/objects", "data"} {
		for callName, call := range calls {
			t.Run(deleted+" "+callName, func(t *testing.T) {
				root := t.TempDir()
				store := NewDiskStore(makeOptions(vfs.Default, filepath.Join(root, "data/objects")))
				testutil.RequireNoError(t, createObject(t, store, logPrefix+"1"))
				_, before := listLog(t, store)
				testutil.RequireNoError(t, errors.Join(os.RemoveAll(filepath.Join(root, deleted)), call(store, before)))
				if names, after := listLog(t, store); len(names) > 0 || after == before {
					t.Errorf("the store lists %q, and its incarnation went from %d to %d, expected nothing and another", names, before, after)
				}
				testutil.RequireNoError(t, createObject(t, store, logPrefix+"1"))
			})
		}
	}
}

func TestEachStartHasAnotherIncarnation(t *testing.T) {
	options := makeOptions(vfs.NewMem(), "/objects")
	_, before := listLog(t, NewDiskStore(options))
	if err := NewDiskStore(options).Create(t.Context(), before, logPrefix+"1", nil); !errors.Is(err, walarchive.ErrIncarnationChanged) {
		t.Errorf("error = %v, expected ErrIncarnationChanged", err)
	}
}

func startServer(t *testing.T, fs vfs.FS) (*Server, *rpc.Mux) {
	mux := rpc.NewMux()
	server := Start(Config{Disk: makeOptions(fs, "/objects"), Mux: mux, GetGroup: func(name string) string { return strings.TrimSuffix(name, "-replica") }})
	t.Cleanup(func() { server.Close() })
	return server, mux
}

func newClient(mux *rpc.Mux, role rpc.Role, name string) *archiveapi.Client {
	caller := rpc.LocalCaller{Mux: mux, Role: role, Name: name}
	return &archiveapi.Client{NodeName: "wal-archive-1", Caller: caller, BulkCaller: caller}
}

func TestReplicaReachesOnlyTheObjectsOfItsGroup(t *testing.T) {
	_, mux := startServer(t, vfs.NewMem())
	owner := newClient(mux, rpc.RoleShard, "shard-1-replica")
	testutil.RequireNoError(t, createObject(t, owner, logPrefix+"1"))
	_, incarnation := listLog(t, owner)
	for _, test := range []struct {
		client *archiveapi.Client
		prefix string
	}{
		{newClient(mux, rpc.RoleShard, "shard-11-replica"), logPrefix},
		{newClient(mux, rpc.RoleShard, "shard-replica"), logPrefix},
		{newClient(mux, rpc.RoleShard, ""), logPrefix},
		{newClient(mux, rpc.RoleFrontend, "shard-1-replica"), logPrefix},
		{newClient(mux, rpc.RoleSequencer, "sequencer-replica"), "sequencer/../" + logPrefix},
	} {
		_, getErr := test.client.Get(t.Context(), test.prefix+"1")
		_, _, listErr := test.client.List(t.Context(), test.prefix, "", 1)
		for _, err := range []error{getErr, listErr, test.client.Delete(t.Context(), test.prefix+"1"), test.client.Create(t.Context(), incarnation, test.prefix+"2", nil)} {
			if !errors.Is(err, rpc.ErrRejected) {
				t.Errorf("error = %v for %+v below %s, expected ErrRejected", err, test.client.Caller, test.prefix)
			}
		}
	}
	if names, _ := listLog(t, owner); !slices.Equal(names, []string{logPrefix + "1"}) {
		t.Errorf("the objects are %q, expected only the owner's", names)
	}
}

func TestFullDiskIsNamedAndLeavesNoFile(t *testing.T) {
	var isFull atomic.Bool
	disk := vfs.NewMem()
	server, mux := startServer(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	})))
	client := newClient(mux, rpc.RoleShard, "shard-1-replica")
	isFull.Store(true)
	testutil.WaitUntil(t, time.Minute, func() error {
		err := createObject(t, client, logPrefix+"1")
		if fault := server.GetStatus().Fault; !strings.Contains(fmt.Sprint(err), "the disk is full") || !strings.Contains(fault, "the disk is full") {
			return fmt.Errorf("the error is %w and the fault %q, expected both to name the full disk", err, fault)
		}
		return nil
	})
	if names := testutil.Must(disk.List("/objects/" + logPrefix)); len(names) > 0 {
		t.Errorf("the directory has %q, expected no file", names)
	}
	isFull.Store(false)
	testutil.RequireNoError(t, createObject(t, client, logPrefix+"1"))
}

func BenchmarkAppendAmongManyObjects(b *testing.B) {
	const objectCount = 100_000
	directory := b.TempDir()
	formatName := func(index int) string { return fmt.Sprintf("%sfffffffffffffffe-%016x", logPrefix, ^uint64(index)) }
	filler := NewDiskStore(makeOptions(vfs.Default, directory))
	for index := range objectCount {
		testutil.RequireNoError(b, createObject(b, filler, formatName(index)))
	}
	store := NewDiskStore(makeOptions(vfs.Default, directory))
	startTime := time.Now()
	_, incarnation := listLog(b, store)
	b.Logf("the start took %v", time.Since(startTime))
	b.Run("List", func(b *testing.B) {
		for b.Loop() {
			_, _, err := store.List(b.Context(), logPrefix, "", 2)
			testutil.RequireNoError(b, err)
		}
	})
	index := objectCount
	b.Run("Create", func(b *testing.B) {
		for ; b.Loop(); index++ {
			testutil.RequireNoError(b, store.Create(b.Context(), incarnation, formatName(index), make([]byte, 4096)))
		}
	})
}
