package inputfile

import (
	"bytes"
	"encoding/pem"
	"strings"
	"testing"
)

func TestBlockWithACorruptFirstLineIsNotSkipped(t *testing.T) {
	const block = "-----BEGIN X-----\nAQ==\n-----END X-----\n"
	if blocks, err := DecodeBlocks([]byte(block+"text\n"+block), "X"); len(blocks) != 2 {
		t.Errorf("%d blocks and the error %v, expected 2 blocks", len(blocks), err)
	}
	for _, text := range []string{block + block[1:], block[1:] + block} {
		if _, err := DecodeBlocks([]byte(text), "X"); err == nil {
			t.Errorf("%q is accepted", text)
		}
	}
}

func TestPastedBlockIsDecodedOrItsFaultIsNamed(t *testing.T) {
	expected := bytes.Repeat([]byte{1, 2, 3, 4, 5}, 30)
	clean := string(pem.EncodeToMemory(&pem.Block{Type: "A B", Bytes: expected}))
	for text, expectedError := range map[string]string{
		strings.TrimSpace(clean) + " Thanks, and regards":     "",
		"It is " + strings.ReplaceAll(clean, "\n", " ") + ".": "",
		strings.ReplaceAll(clean, "\n", ""):                   "",
		strings.ReplaceAll(clean, "\n", "\u00a0"):             "",
		strings.ReplaceAll(clean, "\n", "\r\n \r\n\t"):        "",
		clean[:len(clean)-3]:                                  "PEM block 1 is truncated: it has no complete END line",
		clean[:100] + clean:                                   "PEM block 1 is truncated: it has no complete END line",
		strings.Replace(clean, "END A B", "END C", 1):         `PEM block 1 begins as "A B", but ends as "C"`,
		clean + strings.Replace(clean, "AQ", "A!", 1):         "PEM block 2 has invalid base64",
	} {
		blocks, err := DecodeBlocks([]byte(text), "A B")
		if expectedError != "" {
			if err == nil || err.Error() != expectedError {
				t.Errorf("%q: error %v, expected %q", text, err, expectedError)
			}
		} else if len(blocks) != 1 || blocks[0].Type != "A B" || !bytes.Equal(blocks[0].Bytes, expected) {
			t.Errorf("%q: %d blocks and the error %v, expected the clean block", text, len(blocks), err)
		}
	}
}

func FuzzDecodeBlocks(f *testing.F) {
	f.Add([]byte("text -----BEGIN X----- AQ== -----END X----- text"))
	f.Add([]byte("-----BEGIN X-----\r\nProc-Type: 4,ENCRYPTED\r\n\r\nAQ==\r\n-----END X-----"))
	f.Fuzz(func(t *testing.T, data []byte) {
		blocks, err := DecodeBlocks(data, "X")
		if (err == nil) != (len(blocks) > 0) {
			t.Fatalf("%d blocks and the error %v", len(blocks), err)
		}
		for _, block := range blocks {
			again, err := DecodeBlocks(pem.EncodeToMemory(&pem.Block{Type: "X", Bytes: block.Bytes}), "X")
			if err != nil || !bytes.Equal(again[0].Bytes, block.Bytes) {
				t.Fatalf("the block %x changes when it is encoded and decoded: %v", block.Bytes, err)
			}
		}
	})
}
