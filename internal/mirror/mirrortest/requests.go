package mirrortest

import (
	"bytes"
	"net/http"
	"net/http/httptest"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// Prove returns the consistency proof of subtree with the tree of size.
func (l *Log) Prove(subtree mtc.Subtree, size uint64) []mtc.Hash {
	proof, err := l.Store.ProveConsistency(subtree, size)
	testutil.RequireNoError(l.t, err)
	return proof
}

// BuildAddCheckpoint returns the request that advances a pending checkpoint from oldSize to size.
func (l *Log) BuildAddCheckpoint(oldSize, size uint64) *mirrorapi.AddCheckpointRequest {
	request := &mirrorapi.AddCheckpointRequest{OldSize: oldSize, Checkpoint: l.SignCheckpoint(size)}
	if oldSize > 0 {
		request.Proof = l.Prove(mtc.Subtree{End: oldSize}, size)
	}
	return request
}

// BuildUpload returns the header of add-entries, and then the bundle and the proof of each package.
func (l *Log) BuildUpload(start, end uint64, ticket []byte) [][]byte {
	header := mirrorapi.UploadHeader{Origin: l.Origin, Start: start, End: end, Ticket: ticket}
	parts := [][]byte{header.Marshal()}
	for position := range header.Packages() {
		parts = append(parts, tilestore.EncodeBundle(nil, l.Entries[position.FirstIndex:position.Subtree.End]),
			mirrorapi.AppendProof(nil, l.Prove(position.Subtree, end)))
	}
	return parts
}

// BuildSignSubtree returns the request for subtree of reference, which has only the mirror's signature.
func (l *Log) BuildSignSubtree(subtree mtc.Subtree, reference *mtc.SignedCheckpoint) *mirrorapi.SignSubtreeRequest {
	hash, err := l.Store.HashSubtree(subtree)
	testutil.RequireNoError(l.t, err)
	return &mirrorapi.SignSubtreeRequest{Subtree: subtree, Hash: hash, Proof: l.Prove(subtree, reference.Size), Checkpoint: reference}
}

// Post sends the concatenation of parts to a submission endpoint, without the simulated network.
func (m *Mirror) Post(path string, parts ...[]byte) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	m.Server.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, path, bytes.NewReader(bytes.Join(parts, nil))))
	return recorder
}
