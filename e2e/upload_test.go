package e2e

import (
	"bytes"
	"crypto/mldsa"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"testing"

	"filippo.io/torchwood"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/verify"
)

func postToMirror(t *testing.T, url string, body []byte, expectedStatus int) []byte {
	t.Helper()
	response, err := http.Post(url, "application/octet-stream", bytes.NewReader(body))
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatus {
		t.Fatalf("%s answered %d %q with the error %v, expected status %d", url, response.StatusCode, reply, err, expectedStatus)
	}
	return reply
}

// encodeAddEntries follows tlog-mirror with none of this module's packages. change may alter the entry at start.
func encodeAddEntries(t *testing.T, fetcher *torchwood.TileFetcher, checkpoint torchwood.Checkpoint, start int64, change func([]byte)) []byte {
	var body cryptobyte.Builder
	body.AddUint8(uint8(len(checkpoint.Origin)))
	body.AddBytes([]byte(checkpoint.Origin))
	body.AddUint64(uint64(start))
	body.AddUint64(uint64(checkpoint.N))
	body.AddUint16(0) // no ticket
	client, hashes := testutil.Must(torchwood.NewClient(fetcher)), torchwood.TileHashReaderWithContext(t.Context(), checkpoint.Tree, fetcher)
	for index, entry := range client.AllEntries(t.Context(), checkpoint.Tree, start) {
		if index == start {
			change(entry)
		}
		body.AddUint16(uint16(len(entry)))
		body.AddBytes(entry)
		if end := index + 1; end%torchwood.TileWidth == 0 || end == checkpoint.N {
			proof := testutil.Must(torchwood.ProveSubtree(checkpoint.N, index-index%torchwood.TileWidth, end, hashes))
			body.AddUint8(uint8(len(proof)))
			for _, hash := range proof {
				body.AddBytes(hash[:])
			}
		}
	}
	testutil.RequireNoError(t, client.Err())
	return body.BytesOrPanic()
}

// Azul: the length of the origin in add-entries had two bytes instead of one. Here the test uploads to a mirror that is
// cut off from the CA, first with a bit flipped in transit. The audit decodes the header of each upload of the CA.
func TestIncidentUploadEncoding(t *testing.T) {
	t.Parallel()
	requireEveryPromise(t, recordFaultRun(t, func(r *faultRun) {
		testutil.RequireNoError(t, r.WaitUntilRecovered(t.Context()))
		partition := r.injectFault("partition", "mirror-1")
		r.waitForEntries(2 * torchwood.TileWidth)
		mirror := r.Endpoints.Mirrors[0]
		_, mirrorURLs := r.Endpoints.ListLogServers()
		oldSize := int64(testutil.Must(testcluster.FetchCheckpoint(t.Context(), mirror.LogURL)).Size)

		fetcher := testutil.Must(torchwood.NewTileFetcher(r.Endpoints.LogURL))
		signed := testutil.Must(fetcher.ReadEndpoint(t.Context(), "checkpoint"))
		text, _, _ := bytes.Cut(signed, []byte("\n\n"))
		checkpoint := testutil.Must(torchwood.ParseCheckpoint(string(text) + "\n"))
		addCheckpoint := func(pendingSize int64, expectedStatus int) []byte {
			request := fmt.Appendf(nil, "old %d\n", pendingSize)
			if pendingSize > 0 {
				for _, hash := range testutil.Must(tlog.ProveTree(checkpoint.N, pendingSize, torchwood.TileHashReaderWithContext(t.Context(), checkpoint.Tree, fetcher))) {
					request = fmt.Appendln(request, hash)
				}
			}
			return postToMirror(t, mirrorURLs[mirror.Node]+"/add-checkpoint", append(append(request, '\n'), signed...), expectedStatus)
		}
		var pendingSize int64
		testutil.Must(fmt.Sscan(string(addCheckpoint(0, http.StatusConflict)), &pendingSize))
		addCheckpoint(pendingSize, http.StatusOK)

		uploadURL := mirrorURLs[mirror.Node] + "/add-entries"
		corrupted := encodeAddEntries(t, fetcher, checkpoint, oldSize, func(entry []byte) { entry[len(entry)-1] ^= 1 })
		postToMirror(t, uploadURL, corrupted, http.StatusUnprocessableEntity)
		cosignature := postToMirror(t, uploadURL, encodeAddEntries(t, fetcher, checkpoint, oldSize, func([]byte) {}), http.StatusOK)

		key := testutil.Must(x509.ParsePKIXPublicKey(testutil.Must(verify.LoadTrust(r.Endpoints.TrustConfig)).Cosigners[0].PublicKey))
		verifier := testutil.Must(torchwood.NewCosignatureVerifierFromKey(fmt.Sprint("oid/1.3.6.1.4.1.", mirror.ID), key.(*mldsa.PublicKey)))
		_, err := note.Open(fmt.Appendf(nil, "%v\n%s", checkpoint, cosignature), note.VerifierList(verifier))
		testutil.RequireNoError(t, err)
		r.repairFaults(partition)
	}))
}
