package sequencerapi

import "testing"

func TestEventEqualsItsCopyWithoutTheCRLOrdinal(t *testing.T) {
	const notAfter, partition = 5 * 3600, 5
	stripped := &Event{Position: 1, Revocation: &Revocation{Serial: 7, NotAfter: notAfter}}
	for other, expected := range map[Revocation]bool{
		{Serial: 7, NotAfter: notAfter, CRLOrdinal: partition + 1}: true,
		{Serial: 7, NotAfter: notAfter, CRLOrdinal: partition}:     false,
		{Serial: 8, NotAfter: notAfter}:                            false,
	} {
		if actual := stripped.Equal(&Event{Position: 1, Revocation: &other}); actual != expected {
			t.Errorf("Equal(%+v) = %v, expected %v", other, actual, expected)
		}
	}
	if stripped.Revocation.CRLOrdinal != 0 {
		t.Error("Equal has changed its receiver")
	}
}
