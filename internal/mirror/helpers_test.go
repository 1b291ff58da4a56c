package mirror_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/mirror/mirrortest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func startCluster(t testing.TB, logSize, mirrorCount int) *mirrortest.Cluster {
	t.Helper()
	return mirrortest.NewCluster(t, mirrortest.NewLog(t, logSize, mtc.SchemeEd25519Padded), mirrorCount)
}

// client sends single requests about log to the only mirror of a cluster.
type client struct {
	t       testing.TB
	cluster *mirrortest.Cluster
	mirror  *mirrortest.Mirror
	log     *mirrortest.Log
}

func newClient(t testing.TB, logSize int) *client {
	t.Helper()
	cluster := startCluster(t, logSize, 1)
	return &client{t: t, cluster: cluster, mirror: cluster.Mirrors[0], log: cluster.Log}
}

// fork returns a client whose log differs from index on.
func (c *client) fork(index int) *client {
	forked := *c
	forked.log = c.log.Fork(index)
	return &forked
}

func (c *client) postStream(path string, body io.Reader, contentEncoding string) *httptest.ResponseRecorder {
	request, recorder := httptest.NewRequest(http.MethodPost, path, body), httptest.NewRecorder()
	request.Header.Set("Content-Encoding", contentEncoding)
	c.mirror.Server.ServeHTTP(recorder, request)
	return recorder
}

func (c *client) post(path string, body []byte) *httptest.ResponseRecorder {
	return c.postStream(path, bytes.NewReader(body), "")
}

func (c *client) buildAddCheckpoint(oldSize, size uint64) *mirrorapi.AddCheckpointRequest {
	return c.log.BuildAddCheckpoint(oldSize, size)
}

func (c *client) addCheckpoint(oldSize, size uint64) {
	c.t.Helper()
	requireStatus(c.t, c.post(mirrorapi.PathAddCheckpoint, c.buildAddCheckpoint(oldSize, size).Marshal()), http.StatusOK, "")
}

func (c *client) buildUpload(start, end uint64, ticket []byte) [][]byte {
	return c.log.BuildUpload(start, end, ticket)
}

func (c *client) postUpload(parts [][]byte) *httptest.ResponseRecorder {
	return c.post(mirrorapi.PathAddEntries, bytes.Join(parts, nil))
}

func (c *client) addEntries(start, end uint64) *httptest.ResponseRecorder {
	return c.postUpload(c.buildUpload(start, end, nil))
}

// cosign uploads [start, end) and returns the checkpoint with the mirror's verified signature only.
func (c *client) cosign(start, end uint64) *mtc.SignedCheckpoint {
	c.t.Helper()
	c.addCheckpoint(start, end)
	return c.requireCosignature(c.addEntries(start, end), end)
}

func (c *client) requireCosignature(response *httptest.ResponseRecorder, size uint64) *mtc.SignedCheckpoint {
	c.t.Helper()
	requireStatus(c.t, response, http.StatusOK, "")
	checkpoint := c.log.SignCheckpoint(size)
	var err error
	checkpoint.Signatures, err = mtc.ParseNoteSignatures(response.Body.Bytes())
	testutil.RequireNoError(c.t, err)
	_, err = c.mirror.Signer.Verifier().VerifyCheckpoint(checkpoint)
	testutil.RequireNoError(c.t, err)
	return checkpoint
}

func (c *client) buildSignSubtree(start, end uint64, reference *mtc.SignedCheckpoint) *mirrorapi.SignSubtreeRequest {
	return c.log.BuildSignSubtree(mtc.Subtree{Start: start, End: end}, reference)
}

func (c *client) signSubtree(start, end uint64, reference *mtc.SignedCheckpoint) *httptest.ResponseRecorder {
	return c.post(mirrorapi.PathSignSubtree, c.buildSignSubtree(start, end, reference).Marshal())
}

func requireStatus(t testing.TB, response *httptest.ResponseRecorder, statusCode int, bodyPart string) {
	t.Helper()
	if response.Code != statusCode || !strings.Contains(response.Body.String(), bodyPart) {
		t.Fatalf("response is %d %.200q, expected %d with %q", response.Code, response.Body, statusCode, bodyPart)
	}
}

// requireMirrorInfo checks a 202 or 409 response to add-entries and returns its ticket.
func requireMirrorInfo(t testing.TB, response *httptest.ResponseRecorder, statusCode int, pendingSize, nextEntry uint64) []byte {
	t.Helper()
	requireStatus(t, response, statusCode, "")
	info, err := mirrorapi.ParseMirrorInfo(response.Body.Bytes())
	testutil.RequireNoError(t, err)
	if contentType := response.Header().Get("Content-Type"); contentType != "text/x.tlog.mirror-info" || info.PendingSize != pendingSize || info.NextEntry != nextEntry {
		t.Fatalf("%s has pending size %d and next entry %d, expected %d and %d", contentType, info.PendingSize, info.NextEntry, pendingSize, nextEntry)
	}
	return info.Ticket
}
