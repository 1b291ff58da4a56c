package mirror_test

import (
	"net/http"
	"testing"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func TestStoredSealsAreAuthenticatedAndBounded(t *testing.T) {
	c := newClient(t, 1)
	signSeal := func(size, certifiedSize uint64) *mirrorapi.SignedSeal {
		signed := &mirrorapi.SignedSeal{Checkpoint: mtc.Checkpoint{Origin: c.log.Origin, Size: size}, CertifiedSize: certifiedSize}
		testutil.RequireNoError(t, signed.Sign(c.log.Signer))
		return signed
	}
	addSeal := func(signed *mirrorapi.SignedSeal, expectedStatus, expectedCount int) {
		t.Helper()
		requireStatus(t, c.post(mirrorapi.PathAddSeal, signed.Marshal()), expectedStatus, "")
		c.mirror.Restart(c.mirror.Disk)
		body := c.mirror.Get(mirrorapi.PathSeals).Body.Bytes()
		if trees, err := mirrorapi.VerifySeals(c.log.Signer.Verifier(), c.log.Origin, body); err != nil || len(trees) != expectedCount || len(body) > mirrorapi.MaxTextSize {
			t.Fatalf("the mirror lists %d seals in %d bytes with error %v, expected %d seals", len(trees), len(body), err, expectedCount)
		}
	}
	for count := 1; count <= mirrorapi.MaxSeals; count++ {
		addSeal(signSeal(uint64(count), 0), http.StatusNoContent, count)
	}
	altered := signSeal(100, 0)
	addSeal(altered, http.StatusTooManyRequests, mirrorapi.MaxSeals)
	altered.CertifiedSize = 99
	addSeal(altered, http.StatusForbidden, mirrorapi.MaxSeals)
	if _, err := mirrorapi.VerifySeals(c.log.Signer.Verifier(), c.log.Origin, altered.Marshal()); err == nil {
		t.Error("VerifySeals accepts an altered seal")
	}
	addSeal(signSeal(100, 99), http.StatusNoContent, 1)
}
