package maintenance

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/mirror/mirrortest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/tilehttp"
	"heliotrope.example/mtca/mtc"
)

const (
	misbehaviorSeedCount = 40
	misbehaviorStepCount = 80
	maxBranchSize        = 12 * segmentSize
	falseSize            = 1 << 47
)

// misbehavingCA drives real mirrors, none of which prunes, with random branches, sizes and responses.
type misbehavingCA struct {
	t        *testing.T
	random   *rand.Rand
	cluster  *mirrortest.Cluster
	branches []*mirrortest.Log
	otherLog *mirrortest.Log // of a second CA, which behaves
	mirrors  []*observedMirror
	cosigned []*mtc.SignedCheckpoint // with the signatures of the CA and one mirror

	mutex        sync.Mutex // serializes the requests of maintenance
	serveReader  func(http.ResponseWriter, *http.Request) error
	copiedCount  int
	subtreeCount int
}

// observedMirror is a mirror and the last checkpoint that it has cosigned.
type observedMirror struct {
	*mirrortest.Mirror
	maintainer   *Maintainer
	peerURLs     []string
	branch       *mirrortest.Log
	cosigned     *mtc.SignedCheckpoint // with only the mirror's signature
	hasLostFiles bool
	otherSize    uint64
}

func startMisbehavingCA(t *testing.T, seed uint64) *misbehavingCA {
	c := &misbehavingCA{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	log := mirrortest.NewLog(t, maxBranchSize, mtc.SchemeEd25519Padded)
	c.branches = []*mirrortest.Log{log, log.Fork(0), log.Fork(c.random.IntN(maxBranchSize / 3)), log.Fork(c.random.IntN(maxBranchSize))}
	c.otherLog = mirrortest.NewLogOf(t, "32473.9", mtc.SchemeEd25519Padded).Extend(misbehaviorStepCount)
	c.cluster = mirrortest.NewCluster(t, log, []int{1, 3, 5}[seed%3])
	for index, started := range c.cluster.Mirrors {
		m := &observedMirror{Mirror: started, maintainer: newMaintainer(Policy{})}
		m.maintainer.httpClient = &http.Client{Transport: c}
		for peerIndex := range c.cluster.Mirrors {
			if peerIndex != index {
				m.peerURLs = append(m.peerURLs, fmt.Sprintf("http://%d/%s", peerIndex, mtc.OriginHash(log.Origin)))
			}
		}
		c.mirrors = append(c.mirrors, m)
		c.restartMirror(m, "")
	}
	c.changeReader()
	return c
}

// RoundTrip serves the requests of maintenance. The host is "reader", or the index of a mirror.
func (c *misbehavingCA) RoundTrip(request *http.Request) (_ *http.Response, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	recorder := httptest.NewRecorder()
	if index, parseErr := strconv.Atoi(request.URL.Host); parseErr == nil {
		c.mirrors[index].Server.ServeHTTP(recorder, request)
	} else if err = c.serveReader(recorder, request); err != nil {
		return nil, err
	}
	response := recorder.Result()
	response.Header.Del("Retry-After")
	response.Request = request
	return response, nil
}

// restartMirror overwrites the file of the store with corruptName, unless that is empty.
func (c *misbehavingCA) restartMirror(m *observedMirror, corruptName string) {
	m.Configure = func(config *mirror.Config) {
		config.Logs[0].StoreOptions.SegmentHeight = tilestore.TileHeight
		config.Logs = append(config.Logs, mirror.LogConfig{Origin: c.otherLog.Origin, Verifier: c.otherLog.Signer.Verifier(), Sources: config.Logs[0].Sources})
		directory := mirror.GetStoreDirectory(config.FS, config.Directory, c.cluster.Log.Origin)
		if path := config.FS.PathJoin(directory, corruptName); corruptName != "" && !durablefile.IsMissing(config.FS, path) {
			file := testutil.Must(config.FS.OpenReadWrite(path, ""))
			testutil.Must(file.WriteAt([]byte("corrupt"), 0))
			testutil.RequireNoError(c.t, file.Close())
			m.hasLostFiles = true
		}
	}
	m.Restart(m.Disk)
	testutil.RequireNoError(c.t, m.Server.OverrideMinimumSizes(c.otherLog.Origin))
	c.cluster.Run(10 * time.Second)
}

func selectRandom[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func (c *misbehavingCA) signFalseSize() *mtc.SignedCheckpoint {
	checkpoint := mtc.Checkpoint{Origin: c.cluster.Log.Origin, Size: falseSize}
	return &mtc.SignedCheckpoint{Checkpoint: checkpoint, Signatures: []mtc.NoteSignature{testutil.Must(c.cluster.Log.Signer.SignCheckpoint(checkpoint, 1))}}
}

// findBranch returns a branch that starts with checkpoint, or nil.
func (c *misbehavingCA) findBranch(checkpoint mtc.Checkpoint) *mirrortest.Log {
	for _, branch := range c.branches {
		if root, err := branch.Store.Root(checkpoint.Size); err == nil && root == checkpoint.Root {
			return branch
		}
	}
	return nil
}

func (c *misbehavingCA) changeReader() {
	branch := selectRandom(c.random, c.branches...)
	checkpoint := branch.SignCheckpoint(1 + c.random.Uint64N(maxBranchSize))
	withheldEnd := selectRandom(c.random, 0, 0, segmentSize*c.random.Uint64N(4))
	status := selectRandom(c.random, http.StatusGone, http.StatusGone, http.StatusNotFound, 0)
	switch choice := c.random.IntN(8); {
	case choice == 0:
		checkpoint, withheldEnd = c.signFalseSize(), falseSize
	case choice == 1: // The tiles are those of another branch.
		branch = selectRandom(c.random, c.branches...)
	case choice <= 4 && len(c.cosigned) > 0:
		checkpoint = selectRandom(c.random, c.cosigned...)
		branch = c.findBranch(checkpoint.Checkpoint)
	}
	tiles := tilehttp.NewHandler(branch.Store, branch.Store.Size)
	c.serveReader = func(writer http.ResponseWriter, request *http.Request) error {
		tile, isTile := tilehttp.ParsePath(request.URL.Path)
		switch isWithheld := withheldEnd == falseSize || tile.Level <= 0 && tile.Index*mtc.TileWidth < withheldEnd; {
		case !isTile:
			_, _ = writer.Write(checkpoint.Marshal())
		case !isWithheld:
			tiles.ServeHTTP(writer, request)
		case status == 0:
			return errors.New("no response")
		default:
			writer.WriteHeader(status)
		}
		return nil
	}
}

func (c *misbehavingCA) addCheckpoint(m *observedMirror) {
	request := &mirrorapi.AddCheckpointRequest{Checkpoint: c.signFalseSize()}
	if oldSize := m.GetStatus().PendingSize; oldSize <= maxBranchSize && c.random.IntN(16) > 0 {
		size := min(maxBranchSize, oldSize+1+c.random.Uint64N(4*segmentSize))
		request = selectRandom(c.random, c.branches...).BuildAddCheckpoint(oldSize, size)
	}
	m.Post(mirrorapi.PathAddCheckpoint, request.Marshal())
}

func (c *misbehavingCA) addEntries(m *observedMirror) {
	status := m.GetStatus()
	if status.PendingSize == 0 || status.PendingSize > maxBranchSize {
		return
	}
	start := min(status.NextEntry, status.PendingSize)
	start -= selectRandom(c.random, 0, min(start, segmentSize))
	parts := selectRandom(c.random, c.branches...).BuildUpload(start, status.PendingSize, nil)
	m.Post(mirrorapi.PathAddEntries, parts[:selectRandom(c.random, len(parts), min(len(parts), 3))]...)
}

func (c *misbehavingCA) runMaintenance(m *observedMirror) {
	origin := c.cluster.Log.Origin
	for range maxStallPassCount + 2 {
		current := m.Server.GetMaintainedStore(origin)
		if current.Store == nil {
			return
		}
		if state := m.maintainer.logs[origin]; state != nil && !state.firstSkipAttempt.IsZero() {
			state.firstSkipAttempt = state.firstSkipAttempt.Add(-unresponsiveSourceTimeout)
		}
		size := current.Store.Size()
		_ = m.maintainer.maintainLog(c.t.Context(), Log{
			Origin: origin, Verifier: c.cluster.Log.Signer.Verifier(), Store: current.Store, Mirror: current,
			SourceURLs: []string{"http://reader"}, PeerURLs: m.peerURLs,
		}, time.Time{})
		if current.Store.Size() > size {
			c.copiedCount++
		}
	}
}

// checkMirror compares what m stores, serves and signs with all that it has accepted and cosigned.
func (c *misbehavingCA) checkMirror(m *observedMirror) error {
	current := m.Server.GetMaintainedStore(c.cluster.Log.Origin)
	if current.Store == nil {
		return nil
	}
	_, pending, _ := current.GetCheckpoints()
	if index := current.Store.MinimumIndex(); index > 0 {
		return fmt.Errorf("it has skipped to index %d", index)
	}
	if size := current.Store.Size(); size > 0 {
		if branch := c.findBranch(pending); size > pending.Size || branch == nil || testutil.Must(current.Store.Root(size)) != testutil.Must(branch.Store.Root(size)) {
			return fmt.Errorf("its %d entries are no prefix of the pending checkpoint of size %d", size, pending.Size)
		}
	}
	if served, err := mtc.ParseSignedCheckpoint(m.Get(mirrorapi.PathCheckpoint).Body.Bytes()); err == nil {
		branch := c.findBranch(served.Checkpoint)
		if branch == nil || m.cosigned != nil && (served.Size < m.cosigned.Size || testutil.Must(branch.Store.Root(m.cosigned.Size)) != m.cosigned.Root) {
			return fmt.Errorf("its checkpoint of size %d does not extend the previous one", served.Size)
		}
		if m.cosigned == nil || served.Size > m.cosigned.Size {
			c.cosigned = append(c.cosigned, served)
		}
		m.branch, m.hasLostFiles = branch, false
		m.cosigned = &mtc.SignedCheckpoint{Checkpoint: served.Checkpoint, Signatures: served.Signatures[1:]}
	}
	if m.cosigned == nil {
		return nil
	}
	signed := m.Post(mirrorapi.PathSignSubtree, m.branch.BuildSignSubtree(mtc.Subtree{End: m.cosigned.Size}, m.cosigned).Marshal())
	if signed.Code == http.StatusOK {
		c.subtreeCount++
	}
	for entries, index := m.branch.Entries[:m.cosigned.Size], uint64(0); len(entries) > 0; index++ {
		width := min(len(entries), mtc.TileWidth)
		response := m.Get(mtc.Tile{Level: mtc.EntriesLevel, Index: index, Width: width}.Path())
		isAwaitingRepair := m.hasLostFiles && response.Code == http.StatusServiceUnavailable && signed.Code != http.StatusOK
		if !isAwaitingRepair && !bytes.Equal(response.Body.Bytes(), tilestore.EncodeBundle(nil, entries[:width])) {
			return fmt.Errorf("bundle %d of its cosigned tree has status %d and %.40q; sign-subtree has status %d", index, response.Code, response.Body, signed.Code)
		}
		entries = entries[width:]
	}
	return nil
}

func (c *misbehavingCA) extendOtherLog(m *observedMirror) error {
	m.Post(mirrorapi.PathAddCheckpoint, c.otherLog.BuildAddCheckpoint(m.otherSize, m.otherSize+1).Marshal())
	response := m.Post(mirrorapi.PathAddEntries, c.otherLog.BuildUpload(m.otherSize, m.otherSize+1, nil)...)
	if m.otherSize++; response.Code != http.StatusOK {
		return fmt.Errorf("the upload of the second CA has status %d: %s", response.Code, strings.TrimSpace(response.Body.String()))
	}
	return nil
}

func TestMisbehavingCAChangesNoCosignedEntry(t *testing.T) {
	copiedCount, subtreeCount := 0, 0
	for seed := range uint64(misbehaviorSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := startMisbehavingCA(t, seed)
			actions := slices.Concat(slices.Repeat([]func(*observedMirror){c.addCheckpoint, c.addEntries, c.addEntries, c.runMaintenance, func(m *observedMirror) {
				c.changeReader()
				c.runMaintenance(m)
			}}, 4), []func(*observedMirror){func(m *observedMirror) { c.restartMirror(m, selectRandom(c.random, "", "manifest")) }})
			for step := range misbehaviorStepCount {
				m := selectRandom(c.random, c.mirrors...)
				selectRandom(c.random, actions...)(m)
				c.cluster.Run(passInterval)
				if err := errors.Join(c.checkMirror(m), c.extendOtherLog(m)); err != nil {
					t.Fatalf("step %d, %s: %v", step, m.Name, err)
				}
			}
			copiedCount, subtreeCount = copiedCount+c.copiedCount, subtreeCount+c.subtreeCount
		})
	}
	if t.Logf("%d copies and %d subtree signatures", copiedCount, subtreeCount); copiedCount == 0 || subtreeCount == 0 {
		t.Error("the seeds do not exercise both")
	}
}
