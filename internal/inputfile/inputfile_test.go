package inputfile

import "testing"

func TestBlockWithADamagedFirstLineIsNotSkipped(t *testing.T) {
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
