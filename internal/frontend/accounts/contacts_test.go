package accounts

import (
	"strings"
	"testing"
)

func FuzzCheckContacts(f *testing.F) {
	for _, seed := range []string{"mailto:a@example.test", "mailto:A <a@example.test>", "mailto:a@example.test?cc=b", `mailto:"a b"@example.test`, "tel:1"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, contact string) {
		isOneAddress := strings.HasPrefix(strings.ToLower(contact), "mailto:") && strings.Count(contact, "@") == 1 && !strings.ContainsAny(contact, "?,<> \r\n\x00")
		if CheckContacts([]string{contact}) == nil && !isOneAddress {
			t.Errorf("%q is accepted", contact)
		}
	})
}
