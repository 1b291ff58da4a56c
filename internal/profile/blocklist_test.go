package profile

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"heliotrope.example/mtca/internal/testutil"
)

func TestBlockedNames(t *testing.T) {
	const clean = "# Comment\nbank.com\nlogin.shop.com # Comment\n\n*.Wild.COM.\n bücher.de\t\n1.1.1.0/24\n2600::1\n"
	for form, text := range map[string]string{
		"clean":                  clean,
		"CRLF, no final newline": strings.TrimSpace(strings.ReplaceAll(clean, "\n", "\r\n")),
		"UTF-8 byte order mark":  "\ufeff" + clean,
		"UTF-16":                 testutil.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)),
	} {
		t.Run(form, func(t *testing.T) {
			checkIdentifierTable(t, newPolicy(t, Config{BlockedNamesFile: writeFile(t, text)}), map[string]string{
				"mybank.com": "", "shop.com": "", "www.shop.com": "", "*.www.shop.com": "", "1.1.2.1": "", "2600::2": "",
				"bank.com": "forbids", "a.b.BANK.com": "forbids", "*.bank.com": "forbids", "*.shop.com": "forbids",
				"a.wild.com": "forbids", "xn--bcher-kva.de": "forbids", "1.1.1.9": "forbids", "2600::1": "forbids",
			})
		})
	}
}

func TestBlockedKeys(t *testing.T) {
	first, second := newP256Key(), newP256Key()
	secondHash := sha256.Sum256(marshalKey(second))
	text := fmt.Sprintf("%X\n%s\n", sha256.Sum256(marshalKey(first)), base64.StdEncoding.EncodeToString(secondHash[:]))
	policy := newPolicy(t, Config{BlockedKeysFile: writeFile(t, text)})
	if policy.CheckKey(marshalKey(first)) == nil || policy.CheckKey(marshalKey(second)) == nil {
		t.Error("a blocked key was accepted")
	}
	if err := policy.CheckKey(marshalKey(newP256Key())); err != nil {
		t.Error(err)
	}
}

func TestInvalidBlocklistsAreErrors(t *testing.T) {
	for _, test := range []struct {
		config   Config
		expected string
	}{
		{Config{BlockedNamesFile: writeFile(t, "a.com\nhttps://b.com/\n")}, `line 2: "https://b.com/"`},
		{Config{BlockedNamesFile: writeFile(t, "a.com, b.com")}, "line 1"},
		{Config{BlockedNamesFile: writeFile(t, "1.1.1.0/33")}, "line 1"},
		{Config{BlockedNamesFile: writeFile(t, "b\xfccher.de")}, "line 1"},
		{Config{BlockedNamesFile: writeFile(t, "# Comment\ra.com\r")}, "CR alone"},
		{Config{BlockedNamesFile: t.TempDir() + "/absent"}, "no such file"},
		{Config{BlockedKeysFile: writeFile(t, "")}, "empty"},
		{Config{BlockedKeysFile: writeFile(t, "abcd")}, "SHA-256"},
	} {
		test.config.CAID, test.config.AllowedSuffixes = "\x01", []string{"test"}
		if _, err := New(test.config); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error %v, expected one with %q", err, test.expected)
		}
	}
}

func FuzzReadBlocklists(f *testing.F) {
	f.Add("a.com # Comment\n*.bücher.de\n10.0.0.0/8\n")
	f.Add(strings.Repeat("ab", 32))
	f.Fuzz(func(t *testing.T, text string) {
		names := newNameBlocklist()
		_ = readList(strings.NewReader(text), names.addEntry)
		_ = readList(strings.NewReader(text), make(keyBlocklist).addEntry)
		for domain := range names.domains {
			if checkNameSyntax(domain) != nil || !names.containsName("www."+domain, false) {
				t.Fatalf("the entry %q blocks nothing", domain)
			}
		}
	})
}
