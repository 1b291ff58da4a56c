// Package mirrortest provides a log and simulated mirrors for the tests of both sides of the
// mirror protocol.
package mirrortest

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// Log is log number 1 of a CA. As an http.Handler it is a reader that serves /1/sealed-size and
// /1/checkpoint.
type Log struct {
	Origin  string
	Signer  *mtc.Signer
	Entries [][]byte
	Store   *tilestore.Store
	// SealedSize is the size of the last Seal.
	SealedSize atomic.Uint64

	t testing.TB
}

// NewSigner returns a cosigner with a new key.
func NewSigner(t testing.TB, id string, scheme mtc.Scheme) *mtc.Signer {
	t.Helper()
	parsedID, err := mtc.ParseTrustAnchorID(id)
	testutil.RequireNoError(t, err)
	key, err := mtc.GenerateKey(scheme)
	testutil.RequireNoError(t, err)
	signer, err := mtc.NewSigner(parsedID, key)
	testutil.RequireNoError(t, err)
	return signer
}

// NewLog returns a log of size entries, none of them sealed.
func NewLog(t testing.TB, size int, scheme mtc.Scheme) *Log {
	t.Helper()
	return newLog(t, NewSigner(t, "32473.1", scheme), appendEntries(nil, size, "main"))
}

// Extend returns a log with the same key that has size entries.
func (l *Log) Extend(size int) *Log {
	return newLog(l.t, l.Signer, appendEntries(slices.Clone(l.Entries), size, "main"))
}

// NewLogOf returns the empty log of a CA with id and a new key.
func NewLogOf(t testing.TB, id string, scheme mtc.Scheme) *Log {
	t.Helper()
	return newLog(t, NewSigner(t, id, scheme), nil)
}

// Fork returns a log with the same key and size whose entries differ from index on.
func (l *Log) Fork(index int) *Log {
	return newLog(l.t, l.Signer, appendEntries(slices.Clone(l.Entries[:index]), len(l.Entries), "fork"))
}

func appendEntries(entries [][]byte, size int, branch string) [][]byte {
	for index := len(entries); index < size; index++ {
		entries = append(entries, fmt.Appendf(nil, "%s entry %0*d", branch, index%50, index))
	}
	return entries
}

func newLog(t testing.TB, signer *mtc.Signer, entries [][]byte) *Log {
	t.Helper()
	store, err := tilestore.Open(tilestore.Options{FS: vfs.NewMem(), Directory: "log"})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, store.Append(0, entries, tilestore.HashEntries(entries)))
	return &Log{Origin: mtc.LogOrigin(signer.ID(), 1), Signer: signer, Entries: entries, Store: store, t: t}
}

// SignCheckpoint returns the checkpoint of the given size with the CA's signature.
func (l *Log) SignCheckpoint(size uint64) *mtc.SignedCheckpoint {
	root, err := l.Store.Root(size)
	testutil.RequireNoError(l.t, err)
	checkpoint := mtc.Checkpoint{Origin: l.Origin, Size: size, Root: root}
	signature, err := l.Signer.SignCheckpoint(checkpoint, 1)
	testutil.RequireNoError(l.t, err)
	return &mtc.SignedCheckpoint{Checkpoint: checkpoint, Signatures: []mtc.NoteSignature{signature}}
}

// Seal returns the target that covers the entries since the last Seal, up to size.
func (l *Log) Seal(size uint64) mirrorclient.Target {
	left, right := mtc.CoverInterval(l.SealedSize.Swap(size), size)
	return mirrorclient.Target{Checkpoint: l.SignCheckpoint(size), Subtrees: [2]mtc.Subtree{left, right}}
}

func (l *Log) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	number, path, _ := strings.Cut(request.URL.Path[1:], "/")
	nonce, hasNonce := mirrorapi.ParseSealedSizePath("/" + path)
	switch size := l.SealedSize.Load(); {
	case hasNonce:
		origin := mtc.LogOrigin(l.Signer.ID(), uint16(testutil.Must(mtc.ParseDecimal(number))))
		if origin != l.Origin {
			size = 0
		}
		var nonces mirrorapi.NonceTree
		index := nonces.Add(nonce)
		signature, err := mirrorapi.SignSealedSize(l.Signer, origin, size, nonces.HashRoot())
		testutil.RequireNoError(l.t, err)
		_, _ = writer.Write(nonces.MarshalSealedSize(index, size, signature))
	case request.URL.Path == "/1"+mirrorapi.PathCheckpoint && size > 0:
		_, _ = writer.Write(l.SignCheckpoint(size).Marshal())
	default:
		http.NotFound(writer, request)
	}
}
