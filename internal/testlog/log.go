package testlog

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// Log is one issuance log. One goroutine may change it while its handlers run.
type Log struct {
	ca     *CA
	Number uint16
	Store  *tilestore.Store

	mutex     sync.Mutex
	landmarks []mtc.Landmark // from landmark 1
}

// NewLog returns an empty log.
func (ca *CA) NewLog(number uint16) *Log {
	store := testutil.Must(tilestore.Open(tilestore.Options{FS: vfs.NewMem(), Directory: "log"}))
	ca.t.Cleanup(func() { _ = store.Close() })
	return &Log{ca: ca, Number: number, Store: store}
}

// Fork returns an independent log with the same number and the first size entries.
func (l *Log) Fork(size uint64) *Log {
	fork := l.ca.NewLog(l.Number)
	fork.Append(testutil.Must(l.Store.ReadEntries(0, size))...)
	fork.landmarks = slices.DeleteFunc(l.ListLandmarks(), func(landmark mtc.Landmark) bool { return landmark.Size > size })
	return fork
}

// Origin returns the log's origin.
func (l *Log) Origin() string { return mtc.LogOrigin(l.ca.Signer.ID(), l.Number) }

// Append adds entries and returns the index of the first.
func (l *Log) Append(entries ...[]byte) uint64 {
	index, leafHashes := l.Store.Size(), make([]mtc.Hash, len(entries))
	for i, entry := range entries {
		leafHashes[i] = mtc.HashLeaf(entry)
	}
	if err := l.Store.Append(index, entries, leafHashes); err != nil {
		l.ca.t.Fatal(err)
	}
	return index
}

// Grow adds count entries for the names "host-<index>.<domain>".
func (l *Log) Grow(count int, domain string, notBefore time.Time) {
	entries := make([][]byte, count)
	for i := range entries {
		entries[i] = l.ca.NewEntry(fmt.Sprintf("host-%d.%s", l.Store.Size()+uint64(i), domain), notBefore)
	}
	l.Append(entries...)
}

// AllocateLandmark adds a landmark at the current size, which expires Lifetime after now.
func (l *Log) AllocateLandmark(now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.landmarks = append(l.landmarks, mtc.Landmark{Number: uint64(len(l.landmarks)) + 1, Size: l.Store.Size(), Expiry: uint64(now.Add(Lifetime).Unix())})
}

// ListLandmarks returns all landmarks from number 1.
func (l *Log) ListLandmarks() []mtc.Landmark {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.landmarks)
}

// SignCheckpoint returns the checkpoint at a tree size, signed now.
func (l *Log) SignCheckpoint(size uint64, signers []*mtc.Signer) *mtc.SignedCheckpoint {
	signed := &mtc.SignedCheckpoint{Checkpoint: mtc.Checkpoint{Origin: l.Origin(), Size: size, Root: testutil.Must(l.Store.Root(size))}}
	for _, signer := range signers {
		signed.Signatures = append(signed.Signatures, testutil.Must(signer.SignCheckpoint(signed.Checkpoint, uint64(time.Now().Unix()))))
	}
	return signed
}

// BuildCertificate returns the DER certificate of an entry, with the signers' cosignatures on subtree.
func (l *Log) BuildCertificate(index uint64, subtree mtc.Subtree, signers []*mtc.Signer) []byte {
	proof := &mtc.Proof{Subtree: subtree, InclusionProof: testutil.Must(l.Store.ProveInclusion(subtree, index))}
	for _, signer := range signers {
		signature := testutil.Must(signer.SignSubtree(l.Origin(), subtree, testutil.Must(l.Store.HashSubtree(subtree))))
		proof.Cosignatures = append(proof.Cosignatures, mtc.Cosignature{CosignerID: signer.ID(), Signature: signature})
	}
	mtc.SortCosignatures(proof.Cosignatures)
	entry := testutil.Must(l.Store.ReadEntries(index, index+1))[0]
	return testutil.Must(mtc.AppendCertificate(nil, entry, l.ca.publicKeyInfo, mtc.NewSerial(l.Number, index), proof))
}

// BuildStandalone returns a standalone certificate that satisfies the CA's policy.
func (l *Log) BuildStandalone(index uint64) []byte {
	start := index &^ (mtc.TileWidth - 1)
	return l.BuildCertificate(index, mtc.Subtree{Start: start, End: min(start+mtc.TileWidth, l.Store.Size())}, l.ca.SelectSigners(0, 1, 2))
}

// BuildLandmarkRelative returns the landmark-relative certificate of an entry, and its properties.
func (l *Log) BuildLandmarkRelative(index uint64) ([]byte, mtc.Properties) {
	landmark, subtree, found := mtc.FindLandmark(l.ListLandmarks(), index)
	if !found {
		l.ca.t.Fatalf("no landmark covers index %d", index)
	}
	return l.BuildCertificate(index, subtree, nil), mtc.NewLandmarkProperties(l.ca.Signer.ID(), l.Number, landmark.Number)
}
