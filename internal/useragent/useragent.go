// Package useragent stores the User-Agent of the process's requests to logs, mirrors and time sources. Some operators limit
// the rate of clients that name no contact there: at Sunlight, all of them share 75 requests/s.
package useragent

import (
	"fmt"
	"regexp"
	"sync"
	"sync/atomic"
)

const product = "mtca"

// contactPattern permits only text that a comment of RFC 9110, Section 5.6.5, can contain without quoting.
var contactPattern = regexp.MustCompile(`^(?:https://[!-'*-\[\]-~]{1,200}|[!-'*-?A-\[\]-~]{1,64}@[A-Za-z0-9.-]{1,200})$`)

var (
	contact       atomic.Pointer[string]
	rateLimitHint atomic.Pointer[func()]
)

// CheckContact returns an error unless text is empty, an email address or an https URL.
func CheckContact(text string) error {
	if text != "" && !contactPattern.MatchString(text) {
		return fmt.Errorf("contact %.100q is not an email address or https URL in ASCII, without spaces or parentheses", text)
	}
	return nil
}

// SetContact makes text, which may be empty, the contact of later requests.
func SetContact(text string) error {
	if err := CheckContact(text); err != nil {
		return err
	}
	contact.Store(&text)
	return nil
}

func getContact() string {
	if text := contact.Load(); text != nil {
		return *text
	}
	return ""
}

// Get returns the value of the header.
func Get() string {
	if text := getContact(); text != "" {
		return product + " (+" + text + ")"
	}
	return product
}

// SetRateLimitHint makes the next ReportRateLimit of a process without a contact call showHint.
func SetRateLimitHint(showHint func()) { rateLimitHint.Store(new(sync.OnceFunc(showHint))) }

// ReportRateLimit is called after a response with status 429.
func ReportRateLimit() {
	if showHint := rateLimitHint.Load(); showHint != nil && getContact() == "" {
		(*showHint)()
	}
}
