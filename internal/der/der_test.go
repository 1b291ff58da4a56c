package der

import (
	"bytes"
	"strings"
	"testing"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

func TestAppendNestedEqualsCryptobyte(t *testing.T) {
	for _, size := range []int{0, 1, 125, 126, 127, 128, 252, 253, 255, 256, 65531, 65532, 65535, 65536} {
		contents, expected := strings.Repeat("x", size), cryptobyte.NewBuilder([]byte("prefix"))
		expected.AddASN1(asn1.SEQUENCE, func(sequence *cryptobyte.Builder) { sequence.AddASN1OctetString([]byte(contents)) })
		if actual := AppendNested([]byte("prefix"), contents, asn1.SEQUENCE, asn1.OCTET_STRING); !bytes.Equal(actual, expected.BytesOrPanic()) {
			t.Errorf("%d bytes give %.20x, expected %.20x", size, actual, expected.BytesOrPanic())
		}
	}
}
