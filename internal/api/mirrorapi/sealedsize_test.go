package mirrorapi

import (
	"testing"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// signSealedSizes returns the responses with size 7 for the nonces {0} to {nonceCount-1} and origin "log".
func signSealedSizes(nonceCount byte) (ca *mtc.Verifier, bodies [][]byte) {
	signer := testutil.Must(mtc.NewSigner("\x01", testutil.Must(mtc.GenerateKey(mtc.SchemeEd25519Padded))))
	var nonces NonceTree
	for i := range nonceCount {
		nonces.Add(Nonce{i})
	}
	signature := testutil.Must(SignSealedSize(signer, "log", 7, nonces.HashRoot()))
	for i := range int64(nonceCount) {
		bodies = append(bodies, nonces.MarshalSealedSize(i, 7, signature))
	}
	return signer.Verifier(), bodies
}

func TestSealedSizeIsValidOnlyForItsNonceAndLog(t *testing.T) {
	for nonceCount := byte(1); nonceCount <= 9; nonceCount++ {
		ca, bodies := signSealedSizes(nonceCount)
		for i, body := range bodies {
			for value := range nonceCount + 1 {
				if size, err := VerifySealedSize(ca, "log", Nonce{value}, body); (err == nil && size == 7) != (int(value) == i) {
					t.Errorf("response %d of %d gives size %d and error %v for nonce %d", i, nonceCount, size, err, value)
				}
			}
			if _, err := VerifySealedSize(ca, "another log", Nonce{byte(i)}, body); err == nil {
				t.Errorf("response %d of %d is valid for another log", i, nonceCount)
			}
		}
	}
}

func FuzzSealedSize(f *testing.F) {
	ca, bodies := signSealedSizes(3)
	f.Add(FormatSealedSizePath(Nonce{1}), bodies[1])
	f.Fuzz(func(t *testing.T, path string, body []byte) {
		nonce, _ := ParseSealedSizePath(path)
		if size, err := VerifySealedSize(ca, "log", nonce, body); err == nil && size != 7 {
			t.Errorf("accepted size %d, which the CA did not sign", size)
		}
	})
}
