package inspect

import (
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/mtc"
)

func parseSerialFile(text string) (serials []mtc.Serial, err error) {
	err = VisitSerialFile([]byte(text), func(serial mtc.Serial) error {
		serials = append(serials, serial)
		return nil
	})
	return serials, err
}

func TestSerialFileAcceptsWhatEditorsSave(t *testing.T) {
	expected := []mtc.Serial{mtc.NewSerial(1, 7), mtc.NewSerial(1, 42)}
	for _, text := range []string{
		"1/7\n1/42\n", "\ufeff# ticket\r\n\r\n 1/7 # first\r\nserial=0100000000002A",
		"281474976710663\r0x100000000002a", "\xff\xfe1\x00/\x007\x00\n\x001\x00/\x004\x002\x00",
	} {
		if serials, err := parseSerialFile(text); err != nil || !slices.Equal(serials, expected) {
			t.Errorf("%q: %v with error %v, expected %v", text, serials, err, expected)
		}
	}
	for text, expected := range map[string]string{"1/7\r\n\r\n1/x": "line 3:", "# empty\n": "no serial number"} {
		if _, err := parseSerialFile(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error %v, expected %q", text, err, expected)
		}
	}
}

func FuzzSerialFile(f *testing.F) {
	f.Add("1/7 # first\r\nserial=0100000000002A\nlog 1, index 23,693")
	f.Fuzz(func(t *testing.T, text string) {
		serials, err := parseSerialFile(text)
		if err != nil {
			return
		}
		var formatted strings.Builder
		for _, serial := range serials {
			formatted.WriteString(serial.Format() + "\n")
		}
		if parsed, err := parseSerialFile(formatted.String()); err != nil || !slices.Equal(parsed, serials) {
			t.Errorf("the formatted file gives %v with error %v, expected %v", parsed, err, serials)
		}
	})
}
