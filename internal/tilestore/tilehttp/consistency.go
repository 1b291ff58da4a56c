package tilehttp

import (
	"net/http"
	"strconv"
	"strings"

	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/publichttp"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// ConsistencyPathPrefix is followed by "<old size>-<new size>". The response is the concatenated
// hashes of the RFC 6962 consistency proof, which a client would otherwise compute from up to 9 tiles.
// It is an extension of this project (journal/snapshot-refresh.md).
const ConsistencyPathPrefix = "/consistency-proof/"

// proofCost is for the tiles that a proof typically reads.
const proofCost = 4 * readCost

// parseProofSizes decodes what follows ConsistencyPathPrefix.
func parseProofSizes(sizes string) (oldSize, newSize uint64, ok bool) {
	oldField, newField, _ := strings.Cut(sizes, "-")
	oldSize, oldErr := mtc.ParseDecimal(oldField)
	newSize, newErr := mtc.ParseDecimal(newField)
	return oldSize, newSize, oldErr == nil && newErr == nil && 0 < oldSize && oldSize < newSize
}

func (h *handler) serveConsistencyProof(client admission.Client, sizes string) publichttp.Response {
	oldSize, newSize, ok := parseProofSizes(sizes)
	if size := h.publishedSize(); !ok || newSize > size {
		return publichttp.NewError(http.StatusNotFound, "expected two increasing tree sizes from 1 to "+strconv.FormatUint(size, 10))
	}
	return h.serveImmutable(client, proofCost, oldSize <= h.store.FirstLocalIndex(), func() ([]byte, error) {
		proof, err := h.store.ProveConsistency(mtc.Subtree{End: oldSize}, newSize)
		return tilestore.AppendHashes(nil, proof), err
	})
}
