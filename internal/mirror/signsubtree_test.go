package mirror_test

import (
	"crypto"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// The cases follow tlog-witness, sign-subtree.
func TestSignSubtreeRejections(t *testing.T) {
	c := newClient(t, 20)
	c.cosign(0, 14)
	type request = mirrorapi.SignSubtreeRequest
	for _, test := range []struct {
		name       string
		change     func(*request)
		statusCode int
		bodyPart   string
	}{
		{"unaligned subtree", func(r *request) { r.Subtree.Start = 7 }, 400, "not a valid subtree"},
		{"subtree beyond checkpoint", func(r *request) { r.Subtree.End = 15 }, 400, "exceeds checkpoint size"},
		{"two signatures", func(r *request) {
			r.Checkpoint.Signatures = append(r.Checkpoint.Signatures, c.log.SignCheckpoint(14).Signatures...)
		}, 400, "2 signatures"},
		{"signature of the log", func(r *request) { r.Checkpoint = c.log.SignCheckpoint(14) }, 403, "missing"},
		{"invalid signature", func(r *request) { r.Checkpoint.Signatures[0].Signature[20] ^= 1 }, 403, "invalid"},
		{"signature of another checkpoint", func(r *request) { r.Checkpoint.Checkpoint = c.log.SignCheckpoint(20).Checkpoint }, 403, "invalid"},
		{"unknown origin", func(r *request) { r.Checkpoint.Origin = "other" }, 404, `"other"`},
		{"altered hash", func(r *request) { r.Hash[0] ^= 1 }, 422, ""},
		{"altered proof", func(r *request) { r.Proof[0][0] ^= 1 }, 422, ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			changed := c.buildSignSubtree(8, 13, c.requireCosignature(c.addEntries(14, 14), 14))
			test.change(changed)
			requireStatus(t, c.post(mirrorapi.PathSignSubtree, changed.Marshal()), test.statusCode, test.bodyPart)
		})
	}
}

func TestSignSubtreeSignsEveryValidSubtree(t *testing.T) {
	c := newClient(t, 14)
	for _, reference := range []*mtc.SignedCheckpoint{c.cosign(0, 9), c.cosign(9, 14)} {
		for end := range reference.Size + 1 {
			for start := range end + 1 {
				if !(mtc.Subtree{Start: start, End: end}).IsValid() {
					continue
				}
				request := c.buildSignSubtree(start, end, reference)
				response := c.post(mirrorapi.PathSignSubtree, request.Marshal())
				requireStatus(t, response, http.StatusOK, "")
				signature, err := mirrorapi.ParseSubtreeSignature(response.Body.Bytes())
				testutil.RequireNoError(t, err)
				testutil.RequireNoError(t, c.mirror.Signer.Verifier().VerifySubtree(c.log.Origin, request.Subtree, request.Hash, signature))
			}
		}
	}
}

func TestSigningRateLimitExemptsEveryBatchOfTheCA(t *testing.T) {
	const size, rate = 700, 200
	c := newClient(t, size)
	reference := c.cosign(0, size)
	for range rate {
		requireStatus(t, c.signSubtree(4, 6, reference), http.StatusOK, "")
	}
	limited := c.signSubtree(4, 6, reference)
	if requireStatus(t, limited, http.StatusTooManyRequests, "per second"); limited.Header().Get("Retry-After") == "" {
		t.Error("429 has no Retry-After")
	}
	for start := range uint64(size) {
		left, right := mtc.CoverInterval(start, size)
		requireStatus(t, c.signSubtree(left.Start, left.End, reference), http.StatusOK, "")
		requireStatus(t, c.signSubtree(right.Start, right.End, reference), http.StatusOK, "")
	}
	c.cluster.Run(time.Second)
	requireStatus(t, c.signSubtree(4, 6, reference), http.StatusOK, "")
}

func TestSubtreeBelowTheMinimumIndexIsNotCosigned(t *testing.T) {
	for joinIndex, straddlingStatus := range map[uint64]int{0: 200, 512: 410} {
		c := newClient(t, 1100)
		c.mirror.Configure = func(config *mirror.Config) { config.Logs[0].JoinIndex = joinIndex }
		c.mirror.Restart(c.mirror.Disk)
		c.mirror.WaitUntilReady()
		reference := c.cosign(0, 1100)
		testutil.RequireNoError(t, c.mirror.Server.GetStore(c.log.Origin).Prune(t.Context(), 512))
		requireStatus(t, c.signSubtree(0, 512, reference), 410, "minimum index 512")
		requireStatus(t, c.signSubtree(0, 1024, reference), straddlingStatus, "")
		requireStatus(t, c.signSubtree(512, 1024, reference), 200, "")
	}
}

func TestSubtreeWithSkippedEntriesIsNotCosigned(t *testing.T) {
	c := newClient(t, 1100)
	c.addCheckpoint(0, 1100)
	testutil.RequireNoError(t, c.mirror.Server.GetStore(c.log.Origin).SkipTo([]mtc.Hash{testutil.Must(c.log.Store.Root(512))}))
	reference := c.requireCosignature(c.addEntries(512, 1100), 1100)
	for range 2 {
		requireStatus(t, c.signSubtree(0, 1024, reference), 410, "minimum index 512")
		requireStatus(t, c.signSubtree(512, 1024, reference), 200, "")
		c.mirror.Restart(c.mirror.Disk)
		c.mirror.WaitUntilReady()
	}
}

// blockingKey makes the next signature wait, once isArmed is set.
type blockingKey struct {
	crypto.Signer
	isArmed           atomic.Bool
	started, released chan struct{}
}

func (k *blockingKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if k.isArmed.Swap(false) {
		close(k.started)
		<-k.released
	}
	return k.Signer.Sign(random, message, options)
}

func TestPublicRequestsDoNotQueueAtASlowKey(t *testing.T) {
	c := newClient(t, 700)
	key := &blockingKey{Signer: testutil.Must(mtc.GenerateKey(mtc.SchemeEd25519Padded)), started: make(chan struct{}), released: make(chan struct{})}
	c.mirror.Signer = testutil.Must(mtc.NewSigner(c.mirror.Signer.ID(), key))
	c.mirror.Restart(c.mirror.Disk)
	c.mirror.WaitUntilReady()
	reference := c.cosign(0, 700)
	request, statusCodes := c.buildSignSubtree(4, 6, reference).Marshal(), make(chan int)
	key.isArmed.Store(true)
	go func() { statusCodes <- c.post(mirrorapi.PathSignSubtree, request).Code }()
	<-key.started
	rejected, exempt := c.signSubtree(4, 6, reference), c.signSubtree(512, 700, reference)
	close(key.released)
	if code := <-statusCodes; code != 200 || rejected.Code != 429 || exempt.Code != 200 {
		t.Errorf("the first request has status %d, the second %d, and the CA's %d; expected 200, 429 and 200", code, rejected.Code, exempt.Code)
	}
}
