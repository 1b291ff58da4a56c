package mirror_test

import (
	"bytes"
	"net/http"
	"slices"
	"testing"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/mirror/mirrortest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// The cases follow tlog-witness, add-checkpoint. The pending size is 100.
func TestAddCheckpointRejections(t *testing.T) {
	c := newClient(t, 300)
	c.addCheckpoint(0, 100)
	otherCA := mirrortest.NewLog(t, 300, mtc.SchemeEd25519Padded)
	modify := func(change func(*mirrorapi.AddCheckpointRequest)) []byte {
		request := c.buildAddCheckpoint(100, 200)
		change(request)
		return request.Marshal()
	}
	type request = mirrorapi.AddCheckpointRequest
	for _, test := range []struct {
		name       string
		body       []byte
		statusCode int
		bodyPart   string
	}{
		{"empty body", nil, 400, "first line"},
		{"64 proof lines", modify(func(r *request) { r.Proof = make([]mtc.Hash, 64) }), 400, "more than 63"},
		{"old size above size", modify(func(r *request) { r.OldSize = 201 }), 400, "old size 201"},
		{"unknown key", modify(func(r *request) { r.Checkpoint = otherCA.SignCheckpoint(200) }), 403, "missing"},
		{"invalid signature", modify(func(r *request) { r.Checkpoint.Signatures[0].Signature[20] ^= 1 }), 403, "invalid"},
		{"unknown origin", modify(func(r *request) { r.Checkpoint.Origin = "other" }), 404, `"other"`},
		{"old size too small", c.buildAddCheckpoint(50, 200).Marshal(), 409, "100\n"},
		{"old size too large", c.buildAddCheckpoint(150, 200).Marshal(), 409, "100\n"},
		{"old size unknown", c.buildAddCheckpoint(0, 200).Marshal(), 409, "100\n"},
		{"oversized body", make([]byte, mirrorapi.MaxTextSize+1), 413, "exceeds"},
		{"altered proof", modify(func(r *request) { r.Proof[0][0] ^= 1 }), 422, ""},
		{"missing proof", modify(func(r *request) { r.Proof = nil }), 422, ""},
		{"other branch", c.fork(99).buildAddCheckpoint(100, 200).Marshal(), 422, ""},
		{"other root at the same size", c.fork(99).buildAddCheckpoint(100, 100).Marshal(), 422, ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			response := c.post(mirrorapi.PathAddCheckpoint, test.body)
			requireStatus(t, response, test.statusCode, test.bodyPart)
			if contentType := response.Header().Get("Content-Type"); (contentType == "text/x.tlog.size") != (test.statusCode == 409) {
				t.Errorf("Content-Type is %q", contentType)
			}
			if size := c.mirror.GetStatus().PendingSize; size != 100 {
				t.Errorf("pending size changed to %d", size)
			}
		})
	}
	c.addCheckpoint(100, 100)
	c.addCheckpoint(100, 200)
}

func TestAddCheckpointFromEmptyTree(t *testing.T) {
	c := newClient(t, 10)
	withProof := c.buildAddCheckpoint(0, 10)
	withProof.Proof = make([]mtc.Hash, 1)
	requireStatus(t, c.post(mirrorapi.PathAddCheckpoint, withProof.Marshal()), 422, "expected none")

	wrongRoot := mtc.Checkpoint{Origin: c.log.Origin, Root: mtc.Hash{1}}
	signature, err := c.log.Signer.SignCheckpoint(wrongRoot, 1)
	testutil.RequireNoError(t, err)
	request := mirrorapi.AddCheckpointRequest{Checkpoint: &mtc.SignedCheckpoint{Checkpoint: wrongRoot, Signatures: []mtc.NoteSignature{signature}}}
	requireStatus(t, c.post(mirrorapi.PathAddCheckpoint, request.Marshal()), 422, "size 0")
	if files := c.mirror.Disk.ListFiles(); len(files) > 0 {
		t.Fatalf("rejected requests created %q", files)
	}

	c.cosign(0, 0)
	c.mirror.Audit(0)
	c.cosign(0, 10)
	c.mirror.Audit(10)
}

func TestAddCheckpointSignsNothingAndDropsUnknownSignatures(t *testing.T) {
	c := newClient(t, 10)
	request := c.buildAddCheckpoint(0, 10)
	unknown := mtc.NoteSignature{Name: "unknown.example", KeyID: 1, Signature: make([]byte, 64)}
	request.Checkpoint.Signatures = slices.Insert(request.Checkpoint.Signatures, 0, unknown)
	if response := c.post(mirrorapi.PathAddCheckpoint, request.Marshal()); response.Code != http.StatusOK || response.Body.Len() > 0 {
		t.Fatalf("response is %d %q, expected 200 and no body", response.Code, response.Body)
	}
	requireStatus(t, c.mirror.Get("/checkpoint"), 404, "")
	c.requireCosignature(c.addEntries(0, 10), 10)
	c.mirror.Audit(10)
	if bytes.Contains(c.mirror.Get("/checkpoint").Body.Bytes(), []byte(unknown.Name)) {
		t.Fatal("the mirror publishes a signature that it did not verify")
	}
}

func TestLogsAreIndependentAndOpenedLazily(t *testing.T) {
	c := newClient(t, 10)
	second := c.fork(0)
	second.log.Origin = mtc.LogOrigin(c.log.Signer.ID(), 2)
	c.mirror.Configure = func(config *mirror.Config) {
		config.Logs = append(config.Logs, config.Logs[0])
		config.Logs[1].Origin, config.Logs[1].SourcePath = second.log.Origin, "/2"
	}
	c.mirror.Restart(c.mirror.Disk)
	c.mirror.WaitUntilReady()

	c.cosign(0, 10)
	isOfSecond := func(path string) bool { return bytes.Contains([]byte(path), []byte(mtc.OriginHash(second.log.Origin))) }
	if slices.ContainsFunc(c.mirror.Disk.ListFiles(), isOfSecond) {
		t.Fatal("an unused log has files")
	}
	second.cosign(0, 5)
	c.mirror.Audit(10)
	c.cluster.Log = second.log
	c.mirror.Audit(5)
}
