package mtc

import (
	"fmt"
	"testing"
)

func FuzzParseSerial(f *testing.F) {
	for _, text := range []string{"1/42", "0x100000000002a", "01:00:00:00:00:00:2A"} {
		if serial, err := ParseSerial(text); serial != NewSerial(1, 42) {
			f.Errorf("ParseSerial(%q) = %s, %v, expected log 1 index 42", text, serial.Describe(), err)
		}
		f.Add(text)
	}
	for _, text := range []string{"", "42", "0/1", "65536/0", "1/281474976710656", "1/-1"} {
		if _, err := ParseSerial(text); err == nil {
			f.Errorf("ParseSerial(%q) succeeded, expected an error", text)
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		serial, err := ParseSerial(text)
		if err != nil {
			return
		}
		if again, err := ParseSerial(fmt.Sprintf("%d/%d", serial.LogNumber(), serial.Index())); again != serial {
			t.Errorf("%s became %s, %v", serial.Describe(), again.Describe(), err)
		}
	})
}
