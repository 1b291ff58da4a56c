package inspect

import (
	"maps"
	"strings"
	"testing"

	"heliotrope.example/mtca/mtc"
)

func TestSerialFileAcceptsWhatUsersSave(t *testing.T) {
	expected := map[mtc.Serial]int{mtc.NewSerial(1, 42): 2, mtc.NewSerial(2, 7): 4}
	for _, text := range []string{
		"# incident\n1/42\n\n2/7\n1/42\n",
		"\ufeff\r\nserial=0100000000002A\r\n \r\n02:00:00:00:00:00:07",
		"\r\t\"281474976710698\" # decimal\r\rlog 2 index 7\u00a0\r",
		"\xff\xfe\n\x001\x00/\x004\x002\x00\n\x00\n\x002\x00/\x007\x00",
	} {
		if actual, err := ParseSerialFile([]byte(text), ParseSerial); err != nil || !maps.Equal(actual, expected) {
			t.Errorf("%q: %v, %v; expected %v", text, actual, err, expected)
		}
	}
}

func TestSerialFileErrorsNameTheLine(t *testing.T) {
	for text, expected := range map[string]string{
		"1/1\n42\n": `line 2: "42"`, "1/1\r\n\r\n1/2,1/3": "line 3", "1/1 1/2": "line 1", "2.81475E+14": "line 1", "": "no serial number", "# 1/1": "no serial number",
	} {
		if _, err := ParseSerialFile([]byte(text), ParseSerial); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: %v, expected %q", text, err, expected)
		}
	}
}

func FuzzParseSerialFile(f *testing.F) {
	f.Add([]byte("1/42 # comment\r\nserial=0100000000002B\n281474976710700"))
	f.Fuzz(func(t *testing.T, data []byte) {
		lineNumbers, _ := ParseSerialFile(data, ParseSerial)
		for serial := range lineNumbers {
			if parsed, err := ParseSerialFile([]byte(serial.Format()), ParseSerial); err != nil || parsed[serial] != 1 {
				t.Errorf("%s parses as %v, %v", serial.Format(), parsed, err)
			}
		}
	})
}
