package jws

import (
	"strings"
	"testing"
)

func BenchmarkParse(b *testing.B) {
	header := `{"alg":"ES256","kid":"https://acme.ca.test/account/0123456789abcdefghijkl","nonce":"0123456789abcdefghijklmnopqrstuv","url":"https://acme.ca.test/new-order"}`
	body, scratch := formatJWS(header, strings.Repeat("x", 120), make([]byte, 64)), make([]byte, 4096)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := Parse(body, scratch); err != nil {
			b.Fatal(err)
		}
	}
}
