package nonce

import (
	"sync"
	"sync/atomic"
	"testing"
)

func newIssuer(t testing.TB) *Issuer {
	issuer, err := NewIssuer(7)
	if err != nil {
		t.Fatal(err)
	}
	return issuer
}

func TestConcurrentRedemptionsAcceptEachNonceOnce(t *testing.T) {
	issuer := newIssuer(t)
	nonces := make([]Nonce, 1000)
	for i := range nonces {
		nonces[i], _ = Parse(issuer.Issue().String())
	}
	var acceptedCount atomic.Int64
	var workers sync.WaitGroup
	for range 8 {
		workers.Go(func() {
			for _, n := range nonces {
				if issuer.Redeem(n) {
					acceptedCount.Add(1)
				}
			}
		})
	}
	workers.Wait()
	if acceptedCount.Load() != int64(len(nonces)) {
		t.Errorf("accepted %d redemptions of %d nonces", acceptedCount.Load(), len(nonces))
	}
}

func TestAlteredNonceAndNonceFromBeforeRestartAreRejected(t *testing.T) {
	issuer, restarted := newIssuer(t), newIssuer(t)
	original := issuer.Issue()
	restarted.Issue()
	if restarted.Redeem(original) {
		t.Error("a restarted issuer accepted an earlier nonce")
	}
	for bit := range 8 * len(original) {
		altered := original
		altered[bit/8] ^= 1 << (bit % 8)
		if issuer.Redeem(altered) {
			t.Errorf("accepted a nonce with bit %d inverted", bit)
		}
	}
	if !issuer.Redeem(original) {
		t.Error("the original nonce was rejected")
	}
}

func TestReusedWindowBitDoesNotReviveNonce(t *testing.T) {
	issuer := newIssuer(t)
	redeemed, oldestValid := issuer.Issue(), issuer.Issue()
	issuer.Redeem(redeemed)
	issuer.next = WindowSize
	successor := issuer.Issue() // has the bit of redeemed
	if issuer.Redeem(redeemed) || !issuer.Redeem(successor) || !issuer.Redeem(oldestValid) {
		t.Error("expected the redeemed nonce to be rejected, and the two in the window to be accepted")
	}
}

func FuzzParse(f *testing.F) {
	f.Add(newIssuer(f).Issue().String())
	f.Fuzz(func(t *testing.T, text string) {
		if n, ok := Parse(text); ok && n.String() != text {
			t.Errorf("%q is a second spelling of %q", text, n)
		}
	})
}
