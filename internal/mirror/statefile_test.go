package mirror

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"strings"
	"testing"

	"heliotrope.example/mtca/mtc"
)

// buildSlot pads contents to a slot with a valid checksum.
func buildSlot(contents []byte) []byte {
	slot := make([]byte, stateSlotSize)
	copy(slot[crc32.Size:], contents)
	binary.BigEndian.PutUint32(slot, crc32.ChecksumIEEE(slot[crc32.Size:]))
	return slot
}

func buildLargestState() durableState {
	signature := mtc.NoteSignature{Name: strings.Repeat("n", 255), Signature: make([]byte, 8+mtc.SignatureSize)}
	cosignature := signature
	cosignature.KeyID++
	checkpoint := mtc.Checkpoint{Origin: strings.Repeat("o", 255), Size: mtc.MaxTreeSize}
	return durableState{
		pending:  &mtc.SignedCheckpoint{Checkpoint: checkpoint, Signatures: []mtc.NoteSignature{signature}},
		cosigned: &mtc.SignedCheckpoint{Checkpoint: checkpoint, Signatures: []mtc.NoteSignature{signature, cosignature}},
	}
}

// A later version must not be mistaken for corruption, which would be overwritten.
func TestSlotOfLaterVersionIsAnError(t *testing.T) {
	if _, _, err := parseStateSlot(buildSlot([]byte{0, 2})); err == nil || !strings.Contains(err.Error(), "version is 2") {
		t.Fatalf("error is %v", err)
	}
}

func FuzzParseStateSlot(f *testing.F) {
	for _, state := range []durableState{{}, buildLargestState()} {
		slot, err := marshalStateSlot(7, state)
		if err != nil {
			f.Fatal(err)
		}
		if sequence, _, err := parseStateSlot(slot); sequence != 7 {
			f.Fatalf("sequence is %d with error %v, expected 7", sequence, err)
		}
		f.Add(bytes.TrimRight(slot[crc32.Size:], "\x00"))
	}
	f.Fuzz(func(t *testing.T, contents []byte) {
		sequence, state, err := parseStateSlot(buildSlot(contents))
		if err != nil {
			return
		}
		first, _ := marshalStateSlot(sequence, state)
		if sequence, state, err = parseStateSlot(first); err != nil {
			t.Fatal(err)
		}
		if second, _ := marshalStateSlot(sequence, state); !bytes.Equal(first, second) {
			t.Fatal("the slot changed in a round trip")
		}
	})
}
