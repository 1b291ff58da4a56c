package verify

import (
	"bytes"
	"testing"

	"golang.org/x/crypto/cryptobyte"
)

func encodeLandmarks(signed SignedLandmarks) []byte {
	var builder cryptobyte.Builder
	signed.marshalLogs(&builder)
	return builder.BytesOrPanic()
}

func FuzzParseSignedLandmarks(f *testing.F) {
	f.Add(encodeLandmarks(SignedLandmarks{{{Number: 2, Size: 3, Expiry: 5}, {Number: 3, Size: 9, Expiry: 6}}, {{}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if signed, err := parseSignedLandmarks(data); err == nil && !bytes.Equal(encodeLandmarks(signed), data) {
			t.Errorf("landmarks %v have another encoding", signed)
		}
	})
}
