package mtc

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"reflect"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
)

func decodeHex(text string) string { return string(testutil.Must(hex.DecodeString(text))) }

func TestTrustAnchorID(t *testing.T) {
	for text, encoded := range map[string]string{"32473.1": "81fd5901", "0": "00", "127.128": "7f8100", "18446744073709551615": "81ffffffffffffffff7f"} {
		if id, err := ParseTrustAnchorID(text); err != nil || string(id) != decodeHex(encoded) || id.String() != text {
			t.Errorf("%s is parsed as %x and printed as %v, error %v", text, string(id), id, err)
		}
	}
	for _, text := range []string{"", ".", "1.", "01", "-1", "1 ", "18446744073709551616", strings.Repeat("1.", 32) + "1"} {
		if _, err := ParseTrustAnchorID(text); err == nil {
			t.Errorf("text %q is accepted", text)
		}
	}
	for _, encoded := range []string{"", "81", "8001", "82808080808080808000"} {
		if TrustAnchorID(decodeHex(encoded)).Check() == nil {
			t.Errorf("binary form %q is accepted", encoded)
		}
	}
}

func TestNamesDerivedFromTheCAID(t *testing.T) {
	for _, pair := range [][2]string{
		{LogOrigin(testCAID, 42), "oid/1.3.6.1.4.1.32473.1.0.42"},
		{LandmarkID(testCAID, 8, 42).String(), "32473.1.1.8.42"},
		{LandmarkGroupID(testCAID, 8, 42).String(), "32473.1.2.8.42"},
		{NewStandaloneProperties(testCAID).Groups[0].String(), "32473.1.2.{0-}.{0-}"},
		{NewLandmarkProperties(testCAID, 8, 42).Groups[0].String(), "32473.1.2.8.{42-}"},
		{hex.EncodeToString(MarshalIssuerName(testCAID)), "30143112301006082b060105050719030d0481fd5901"},
	} {
		if pair[0] != pair[1] {
			t.Errorf("name is %s, expected %s", pair[0], pair[1])
		}
	}
	for suffix, expected := range map[string]uint16{".0.1": 1, ".0.65535": 65535, ".0.0": 0, ".0.65536": 0, ".0.01": 0, ".0.1.1": 0, "1.0.1": 0, "": 0} {
		if number, err := ParseLogNumber(testCAID, testCAID.CosignerName()+suffix); number != expected || (err == nil) != (expected != 0) {
			t.Errorf("suffix %q gives log number %d, error %v", suffix, number, err)
		}
	}
}

// The cases are test vectors of draft-ietf-tls-trust-anchor-ids.
func TestGroupPatternContains(t *testing.T) {
	for pattern, ids := range map[string]map[string]bool{
		"81fd5981fd597b8348861580": {
			"81fd597b8615": true, "81fd59822c8704": true, "81fd598348868d1f": true, "81fd59834882808080808080808000": true,
			"81fd597b": false, "81fd597b861500": false, "81fd5a7b8615": false, "81fd5983748615": false,
			"81fd597b853c": false, "8081fd597b8615": false, "81fd597b8695": false,
		},
		"81fd5981fd598280808080808080800182808080808080808003": {
			"81fd5982808080808080808001": true, "81fd5982808080808080808003": true,
			"81fd5902": false, "81fd5982808080808080808000": false, "81fd5982808080808080808004": false,
		},
		"81fd59": {"81fd59": false}, "81fd": {"81fd59": false}, "81fd5981ffff": {"81fd59": false}, "8042": {"00": false},
	} {
		for id, expected := range ids {
			if GroupPattern(decodeHex(pattern)).Contains(TrustAnchorID(decodeHex(id))) != expected {
				t.Errorf("pattern %s contains %s: expected %v", pattern, id, expected)
			}
		}
	}
}

func TestPropertiesMatchRequestedGroups(t *testing.T) {
	standalone, landmark := NewStandaloneProperties(testCAID), NewLandmarkProperties(testCAID, 8, 42)
	for text, expected := range map[string][2]bool{
		"32473.1": {true, false}, "32473.1.1.8.42": {false, true}, "32473.1.2.8.41": {true, false}, "32473.1.2.8.42": {true, true},
		"32473.1.2.8.4000": {true, true}, "32473.1.2.9.42": {true, false}, "32473.2.2.8.42": {false, false},
	} {
		id := testutil.Must(ParseTrustAnchorID(text))
		if actual := [2]bool{standalone.Matches(id), landmark.Matches(id)}; actual != expected {
			t.Errorf("%s matches the standalone and landmark-relative forms: %v, expected %v", text, actual, expected)
		}
	}
}

func TestPropertiesEncoding(t *testing.T) {
	example := testutil.Must(base64.StdEncoding.DecodeString("ACYAAAAEgf1ZAQABABoAGAmRC5ELAgJkgUgNgf1Zgf1ZAwMqgGSBSA=="))
	properties := testutil.Must(ParseProperties(example))
	if properties.TrustAnchorID != testCAID || properties.Groups[1].String() != "32473.3.{42-}.{100-200}" || !bytes.Equal(properties.Marshal(), example) {
		t.Errorf("the draft's example is parsed as %v", properties)
	}
	for encoded, isValid := range map[string]bool{
		"0000": true, "000400090000": true, "000000": false, "000400000000": false,
		"00080009000000090000": false, "00080009000000080000": false, "0006000100020000": false,
	} {
		if _, err := ParseProperties([]byte(decodeHex(encoded))); (err == nil) != isValid {
			t.Errorf("list %s gives error %v", encoded, err)
		}
	}
}

func FuzzTrustAnchorID(f *testing.F) {
	f.Add("32473.1")
	f.Add(string(testCAID))
	f.Add(string(MarshalIssuerName(testCAID)))
	f.Fuzz(func(t *testing.T, input string) {
		if id, err := ParseTrustAnchorID(input); err == nil && (id.Check() != nil || id.String() != input) {
			t.Errorf("text %q is printed as %v", input, id)
		}
		if id := TrustAnchorID(input); id.Check() == nil && testutil.Must(ParseTrustAnchorID(id.String())) != id {
			t.Errorf("binary form %x is printed as %v", input, id)
		}
		if id, err := ParseIssuerName([]byte(input)); err == nil && string(MarshalIssuerName(id)) != input {
			t.Errorf("name %x is parsed as %v", input, id)
		}
	})
}

func FuzzParseProperties(f *testing.F) {
	f.Add(NewLandmarkProperties(testCAID, 1, 300).Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		properties, err := ParseProperties(data)
		if err != nil {
			return
		}
		if !reflect.DeepEqual(properties, testutil.Must(ParseProperties(properties.Marshal()))) {
			t.Errorf("%x is encoded as %x", data, properties.Marshal())
		}
		for _, group := range properties.Groups {
			if text := group.String(); group.Contains(testCAID) && strings.Count(text, ".") != 1 {
				t.Errorf("pattern %s contains %v", text, testCAID)
			}
		}
	})
}
