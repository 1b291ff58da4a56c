package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/minio/minio-go/v7"

	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore/s3archive/s3test"
	"heliotrope.example/mtca/internal/walarchive"
	"heliotrope.example/mtca/internal/walarchive/archivenode"
	"heliotrope.example/mtca/internal/walarchive/s3store"
)

const archiveNodeName = "wal-archive-1"

var archivedGroups = []string{"sequencer", "shard-1"}

// faultyStore is the store of a cluster's WAL archives. Each fault returns its repair.
type faultyStore interface {
	kill() (repair func())
	pause() (repair func())
	fillDisk() (repair func())
	// blockManifests lets no snapshot finish. The store must be killed and empty.
	blockManifests() (repair func())
	readObjects() map[string][]byte
	// findNewestManifest returns the name of a manifest of group, which must have one.
	findNewestManifest(group string) string
	// replaceObjects makes objects the whole content of the store.
	replaceObjects(objects map[string][]byte)
}

// nodeStore is the wal-archive node of mtca dev.
type nodeStore struct {
	t       *testing.T
	cluster *testcluster.Cluster
}

func (s *nodeStore) getPath(name string) string {
	return filepath.Join(s.cluster.GetNode(archiveNodeName).DataDirectory, "wal-archive", name)
}

func (s *nodeStore) kill() func() {
	s.cluster.KillNodes(archiveNodeName)
	return func() { s.cluster.StartNodes(archiveNodeName) }
}

func (s *nodeStore) pause() func() {
	s.cluster.SignalNodes(syscall.SIGSTOP, archiveNodeName)
	return func() { s.cluster.SignalNodes(syscall.SIGCONT, archiveNodeName) }
}

// fillDisk moves the objects to a small file system without free space.
func (s *nodeStore) fillDisk() func() {
	restart := s.kill()
	objects := s.readObjects()
	if err := syscall.Mount("none", s.getPath(""), "tmpfs", 0, "size=64m"); err != nil {
		testutil.SkipUnlessCI(s.t, "mounting a tmpfs is not permitted: %v", err)
	}
	s.t.Cleanup(func() { _ = syscall.Unmount(s.getPath(""), syscall.MNT_DETACH) })
	s.replaceObjects(objects)
	if err := os.WriteFile(s.getPath("filler"), make([]byte, 64<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		s.t.Fatalf("filling the disk: error = %v, expected ENOSPC", err)
	}
	restart()
	return func() { testutil.RequireNoError(s.t, os.Remove(s.getPath("filler"))) }
}

// blockManifests puts a file in the place of each directory of manifests.
func (s *nodeStore) blockManifests() func() {
	for _, group := range archivedGroups {
		s.writeObject(group+"/manifest", nil)
	}
	return func() {
		for _, group := range archivedGroups {
			testutil.RequireNoError(s.t, os.RemoveAll(s.getPath(group+"/manifest")))
		}
	}
}

func (s *nodeStore) readObjects() map[string][]byte {
	objects := map[string][]byte{}
	err := archivenode.VisitObjects(s.t.Context(), vfs.Default, s.getPath(""), func(name string, data []byte, err error) {
		testutil.RequireNoError(s.t, err)
		objects[name] = data
	})
	testutil.RequireNoError(s.t, err)
	return objects
}

func (s *nodeStore) findNewestManifest(group string) string {
	return slices.Min(testutil.Must(filepath.Glob(s.getPath(group + "/manifest/" + strings.Repeat("[0-9a-f]", 16)))))
}

func (s *nodeStore) writeObject(name string, data []byte) {
	testutil.RequireNoError(s.t, errors.Join(os.MkdirAll(filepath.Dir(s.getPath(name)), 0o700), os.WriteFile(s.getPath(name), data, 0o600)))
}

func (s *nodeStore) replaceObjects(objects map[string][]byte) {
	for _, group := range archivedGroups {
		testutil.RequireNoError(s.t, os.RemoveAll(s.getPath(group)))
	}
	for name, data := range objects {
		s.writeObject(name, data)
	}
}

// bucketStore is MinIO behind a proxy that injects failures.
type bucketStore struct {
	t      *testing.T
	server *s3test.Server
	// requestMutex is held for reading during each request, so that none is in progress once kill returns.
	requestMutex                        sync.RWMutex
	isKilled, isFull, isManifestBlocked atomic.Bool
	isMisaddressed                      atomic.Bool
}

const bucketPrefix = "archives/"

// startBucketStore returns the store, and the settings of a cluster that uses it.
func startBucketStore(t *testing.T) (store *bucketStore, settings string) {
	store = &bucketStore{t: t, server: s3test.StartMinIO(t)}
	bucket := store.server.Config
	proxy := httputil.NewSingleHostReverseProxy(testutil.Must(url.Parse(bucket.Endpoint)))
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	front := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		store.requestMutex.RLock()
		defer store.requestMutex.RUnlock()
		writeError := func(status int, code, message string) {
			writer.WriteHeader(status)
			fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, message)
		}
		switch isWrite := request.Method == http.MethodPut; {
		case store.isKilled.Load():
			panic(http.ErrAbortHandler)
		case store.isMisaddressed.Load():
			writeError(http.StatusNotFound, "NoSuchBucket", "The specified bucket does not exist")
		case isWrite && (store.isFull.Load() || store.isManifestBlocked.Load() && strings.Contains(request.URL.Path, "/manifest/")):
			writeError(http.StatusInsufficientStorage, "XMinioStorageFull", "the disk is full")
		default:
			proxy.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(front.Close)
	secretPath := filepath.Join(t.TempDir(), "s3.secret")
	testutil.RequireNoError(t, os.WriteFile(secretPath, []byte(bucket.SecretAccessKey+"\n"), 0o600))
	return store, fmt.Sprintf("[[wal_archives]]\ns3 = { endpoint = %q, bucket = %q, prefix = %q, access_key_id = %q, secret_key_file = %q }\n",
		front.URL, bucket.Bucket, strings.TrimSuffix(bucketPrefix, "/"), bucket.AccessKeyID, secretPath)
}

func (s *bucketStore) setFlag(flag *atomic.Bool) func() {
	s.requestMutex.Lock()
	defer s.requestMutex.Unlock()
	flag.Store(true)
	return func() { flag.Store(false) }
}

func (s *bucketStore) kill() func()           { return s.setFlag(&s.isKilled) }
func (s *bucketStore) fillDisk() func()       { return s.setFlag(&s.isFull) }
func (s *bucketStore) blockManifests() func() { return s.setFlag(&s.isManifestBlocked) }

func (s *bucketStore) pause() func() {
	testutil.RequireNoError(s.t, s.server.Process.Signal(syscall.SIGSTOP))
	return func() { testutil.RequireNoError(s.t, s.server.Process.Signal(syscall.SIGCONT)) }
}

func (s *bucketStore) readObjects() map[string][]byte {
	objects := map[string][]byte{}
	for _, key := range s.server.ListKeys(s.t, bucketPrefix) {
		object := testutil.Must(s.server.Client.GetObject(s.t.Context(), s.server.Config.Bucket, key, minio.GetObjectOptions{}))
		data, err := io.ReadAll(object)
		if name := s3store.ParseKey(strings.TrimPrefix(key, bucketPrefix)); walarchive.IsObjectName(name) && minio.ToErrorResponse(err).Code != minio.NoSuchKey {
			testutil.RequireNoError(s.t, errors.Join(err, object.Close()))
			objects[name] = data
		}
	}
	return objects
}

func (s *bucketStore) findNewestManifest(group string) string {
	return slices.Min(s.server.ListKeys(s.t, bucketPrefix+group+"/manifest/"))
}

func (s *bucketStore) replaceObjects(objects map[string][]byte) {
	store, stored := testutil.Must(s3store.New(s.server.Config, strings.TrimSuffix(bucketPrefix, "/"), "test")), s.readObjects()
	_, incarnation, err := store.List(s.t.Context(), "test/blob/", "", 1)
	testutil.RequireNoError(s.t, err)
	for name := range stored {
		if !bytes.Equal(objects[name], stored[name]) {
			testutil.RequireNoError(s.t, store.Delete(s.t.Context(), name))
		}
	}
	for name, data := range objects {
		if !bytes.Equal(data, stored[name]) {
			testutil.RequireNoError(s.t, store.Create(s.t.Context(), incarnation, name, data))
		}
	}
}
