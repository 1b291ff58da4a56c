package useragent

import (
	"strings"
	"testing"

	"golang.org/x/net/http/httpguts"

	"heliotrope.example/mtca/internal/testutil"
)

func TestHintIsShownOnceAndOnlyWithoutAContact(t *testing.T) {
	hintCount := 0
	SetRateLimitHint(func() { hintCount++ })
	testutil.RequireNoError(t, SetContact("https://ca.test/contact"))
	ReportRateLimit()
	if header := Get(); header != "mtca (+https://ca.test/contact)" || hintCount != 0 {
		t.Fatalf("the header is %q after %d hints", header, hintCount)
	}
	testutil.RequireNoError(t, SetContact(""))
	ReportRateLimit()
	ReportRateLimit()
	if header := Get(); header != "mtca" || hintCount != 1 {
		t.Fatalf("the header is %q after %d hints", header, hintCount)
	}
}

func TestContactIsAnEmailAddressOrHTTPSURL(t *testing.T) {
	for text, isValid := range map[string]bool{
		"ops+logs@ca.test": true, "https://ca.test/a?b=c": true,
		"ops": false, "http://ca.test": false, "a@b@c": false, "ops@ca.test\r\nHost: b": false, "https://ca.test/(a)": false, "Ops <ops@ca.test>": false,
	} {
		if err := CheckContact(text); (err == nil) != isValid {
			t.Errorf("CheckContact(%q) = %v", text, err)
		}
	}
}

func FuzzContactStaysOneComment(f *testing.F) {
	f.Add("ops@ca.test")
	f.Add("https://ca.test/\\)")
	f.Fuzz(func(t *testing.T, text string) {
		if CheckContact(text) == nil && (!httpguts.ValidHeaderFieldValue(text) || strings.ContainsAny(text, `()\`)) {
			t.Fatalf("CheckContact accepts %q", text)
		}
	})
}
