package mirrortest

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/tilehttp"
	"heliotrope.example/mtca/mtc"
)

// Behavior is how a ForeignMirror differs from this project's mirror, apart from having no extension of tlog-mirror.
type Behavior struct {
	// ForgetsAtRestart keeps only the size and root of the pending checkpoint across a restart, which add-checkpoint uses.
	// add-entries continues from the cosigned checkpoint.
	ForgetsAtRestart bool
	// NeedsCompleteUploads responds to a partial upload with 500, and keeps none of it.
	NeedsCompleteUploads bool
	// IgnoresFirstOldSize accepts the first checkpoint of a log with any old size.
	IgnoresFirstOldSize bool
	// MissingKeyStatus is the status for a path that the monitoring prefix does not have.
	MissingKeyStatus int
}

var (
	// Sunlight is the behavior of its commit 7622dc0, with the monitoring prefix in a bucket that the public may not list.
	Sunlight = Behavior{ForgetsAtRestart: true, MissingKeyStatus: http.StatusForbidden}
	// Tessera is the behavior of its commit 02a1e340, with the monitoring prefix on a file server.
	Tessera = Behavior{NeedsCompleteUploads: true, IgnoresFirstOldSize: true, MissingKeyStatus: http.StatusNotFound}
)

// ForeignMirror is a scripted mirror of another operator, for all logs of one CA. It verifies every signature and proof,
// but keeps only leaf hashes, in memory, and serves only the tiles of level 0. Its methods are safe for concurrent use.
type ForeignMirror struct {
	behavior    Behavior
	signer      *mtc.Signer
	logVerifier *mtc.Verifier

	mutex sync.Mutex
	logs  map[string]*foreignLog // by origin hash; only those with a checkpoint
}

type foreignLog struct {
	head       mtc.Checkpoint        // the last that add-checkpoint accepted
	pending    *mtc.SignedCheckpoint // what add-entries knows of head; nil if it has forgotten every checkpoint
	cosigned   *mtc.SignedCheckpoint
	leafHashes []mtc.Hash
}

// NewForeignMirror returns an empty mirror that cosigns with signer.
func NewForeignMirror(behavior Behavior, signer *mtc.Signer, logVerifier *mtc.Verifier) *ForeignMirror {
	return &ForeignMirror{behavior: behavior, signer: signer, logVerifier: logVerifier, logs: make(map[string]*foreignLog)}
}

// Restart drops the state that a restart of the process would lose.
func (m *ForeignMirror) Restart() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.behavior.ForgetsAtRestart {
		return
	}
	for _, log := range m.logs {
		if log.pending = log.cosigned; log.cosigned == nil {
			log.leafHashes = nil
		} else {
			log.leafHashes = log.leafHashes[:log.cosigned.Size]
		}
	}
}

// GetSizes returns the sizes of the last checkpoints of origin that add-checkpoint has accepted, and that the mirror has cosigned.
func (m *ForeignMirror) GetSizes(origin string) (pendingSize, cosignedSize uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	log := m.logs[mtc.OriginHash(origin)]
	if log == nil {
		return 0, 0
	}
	if log.cosigned != nil {
		cosignedSize = log.cosigned.Size
	}
	return log.head.Size, cosignedSize
}

// ServeHTTP serves the submission and the monitoring prefix.
func (m *ForeignMirror) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := readDecodedBody(request)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	statusCode, response := m.behavior.MissingKeyStatus, []byte(nil)
	originHash, path, _ := strings.Cut(request.URL.Path[1:], "/")
	tile, isTile := tilehttp.ParsePath("/" + path)
	switch log := m.logs[originHash]; {
	case err != nil:
		statusCode, response = reject(http.StatusBadRequest, err)
	case request.URL.Path == mirrorapi.PathAddCheckpoint:
		statusCode, response = m.addCheckpoint(body)
	case request.URL.Path == mirrorapi.PathAddEntries:
		statusCode, response = m.addEntries(bytes.NewReader(body))
	case request.URL.Path == mirrorapi.PathSignSubtree:
		statusCode, response = m.signSubtree(body)
	case log == nil || log.cosigned == nil:
	case "/"+path == mirrorapi.PathCheckpoint:
		statusCode, response = http.StatusOK, log.cosigned.Marshal()
	case isTile && tile.Level == 0 && tilehttp.IsInTree(tile, log.cosigned.Size):
		statusCode, response = http.StatusOK, tilestore.AppendHashes(nil, log.leafHashes[tile.Index*mtc.TileWidth:][:tile.Width])
	}
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(response)
}

func readDecodedBody(request *http.Request) ([]byte, error) {
	if request.Body == nil {
		return nil, nil
	}
	if request.Header.Get("Content-Encoding") != "gzip" {
		return io.ReadAll(request.Body)
	}
	decoded, err := gzip.NewReader(request.Body)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(decoded)
}

func reject(statusCode int, cause any) (int, []byte) { return statusCode, fmt.Appendln(nil, cause) }

func (m *ForeignMirror) addCheckpoint(body []byte) (statusCode int, response []byte) {
	request, err := mirrorapi.ParseAddCheckpointRequest(body)
	if err != nil {
		return reject(http.StatusBadRequest, err)
	}
	checkpoint := request.Checkpoint
	if _, err := m.logVerifier.VerifyCheckpoint(checkpoint); err != nil {
		return reject(http.StatusForbidden, err)
	}
	log, isKnown := m.logs[mtc.OriginHash(checkpoint.Origin)]
	if !isKnown {
		log = new(foreignLog)
	}
	switch {
	case !isKnown && m.behavior.IgnoresFirstOldSize:
	case request.OldSize > checkpoint.Size:
		return reject(http.StatusBadRequest, "the old size exceeds the checkpoint's")
	case request.OldSize != log.head.Size:
		return http.StatusConflict, mirrorapi.MarshalSize(log.head.Size)
	case request.OldSize > 0:
		if err := mtc.VerifyConsistencyProof(mtc.Subtree{End: log.head.Size}, log.head.Root, checkpoint.Size, checkpoint.Root, request.Proof); err != nil {
			return reject(http.StatusUnprocessableEntity, err)
		}
	}
	log.head, log.pending = checkpoint.Checkpoint, checkpoint
	m.logs[mtc.OriginHash(checkpoint.Origin)] = log
	return http.StatusOK, nil
}

func (m *ForeignMirror) addEntries(body io.Reader) (statusCode int, response []byte) {
	header, err := mirrorapi.ReadUploadHeader(body)
	if err != nil {
		return reject(http.StatusBadRequest, err)
	}
	log := m.logs[mtc.OriginHash(header.Origin)]
	if log == nil || log.pending == nil || header.End == log.pending.Size && log.pending.Checkpoint != log.head {
		return reject(http.StatusUnprocessableEntity, "no pending checkpoint")
	}
	describeLog := func() []byte {
		return (&mirrorapi.MirrorInfo{PendingSize: log.pending.Size, NextEntry: uint64(len(log.leafHashes))}).Marshal()
	}
	if header.End != log.pending.Size || header.Start > uint64(len(log.leafHashes)) {
		return http.StatusConflict, describeLog()
	}
	leafHashes := slices.Clone(log.leafHashes[:header.Start])
	for position := range header.Packages() {
		received, proof, err := readPackage(body, position.EntryCount())
		switch {
		case err != nil && m.behavior.NeedsCompleteUploads:
			return reject(http.StatusInternalServerError, err)
		case err != nil && position.FirstIndex == header.Start:
			return reject(http.StatusBadRequest, err)
		case err != nil:
			log.extend(leafHashes)
			return http.StatusAccepted, describeLog()
		}
		leafHashes = append(leafHashes, received...)
		hash := mtc.HashLeaves(slices.Clone(leafHashes[position.Subtree.Start:]))
		if err := mtc.VerifyConsistencyProof(position.Subtree, hash, log.pending.Size, log.pending.Root, proof); err != nil {
			return reject(http.StatusUnprocessableEntity, err)
		}
	}
	log.extend(leafHashes)
	signature, err := m.signer.SignCheckpoint(log.pending.Checkpoint, max(1, log.pending.Signatures[0].Timestamp()))
	if err != nil {
		return reject(http.StatusInternalServerError, err)
	}
	log.cosigned = &mtc.SignedCheckpoint{Checkpoint: log.pending.Checkpoint, Signatures: []mtc.NoteSignature{log.pending.Signatures[0], signature}}
	return http.StatusOK, signature.AppendLine(nil)
}

func (l *foreignLog) extend(leafHashes []mtc.Hash) {
	if len(leafHashes) > len(l.leafHashes) {
		l.leafHashes = leafHashes
	}
}

func readPackage(body io.Reader, entryCount int) (leafHashes, proof []mtc.Hash, err error) {
	entries, err := mirrorapi.ReadEntries(body, entryCount, mirrorapi.AllocateEntry)
	if err != nil {
		return nil, nil, err
	}
	proof, err = mirrorapi.ReadProof(body)
	return tilestore.HashEntries(entries), proof, err
}

func (m *ForeignMirror) signSubtree(body []byte) (statusCode int, response []byte) {
	request, err := mirrorapi.ParseSignSubtreeRequest(body)
	if err != nil {
		return reject(http.StatusBadRequest, err)
	}
	reference := request.Checkpoint
	if _, err := m.signer.Verifier().VerifyCheckpoint(reference); err != nil {
		return reject(http.StatusForbidden, err)
	}
	if err := mtc.VerifyConsistencyProof(request.Subtree, request.Hash, reference.Size, reference.Root, request.Proof); err != nil {
		return reject(http.StatusUnprocessableEntity, err)
	}
	signature, err := m.signer.SignSubtree(reference.Origin, request.Subtree, request.Hash)
	if err != nil {
		return reject(http.StatusInternalServerError, err)
	}
	return http.StatusOK, mirrorapi.AppendBase64Line(nil, signature)
}
