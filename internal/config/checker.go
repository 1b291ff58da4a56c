package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"strconv"
	"strings"
)

// checker collects the problems of one file, so that one run reports all of them.
type checker struct{ problems []string }

// runChecks returns the problems of a document as one error.
func runChecks(document interface{ check(*checker) }) error {
	var problems checker
	document.check(&problems)
	return problems.getError()
}

func (c *checker) add(format string, arguments ...any) {
	c.problems = append(c.problems, fmt.Sprintf(format, arguments...))
}

// require records a problem with the value of key unless valid is true. expected completes "expected ...".
func (c *checker) require(valid bool, key string, value any, expected string) {
	if valid {
		return
	}
	switch value.(type) {
	case string, fmt.Stringer, []string:
		c.add("%s = %q: expected %s", key, value, expected)
	default:
		c.add("%s = %v: expected %s", key, value, expected)
	}
}

func (c *checker) getError() error {
	switch len(c.problems) {
	case 0:
		return nil
	case 1:
		return errors.New(c.problems[0])
	}
	return fmt.Errorf("%d problems:\n  %s", len(c.problems), strings.Join(c.problems, "\n  "))
}

func requireRange[T cmp.Ordered](c *checker, key string, value, minimum, maximum T) {
	c.require(minimum <= value && value <= maximum, key, value, fmt.Sprintf("%v to %v", minimum, maximum))
}

// requireAddress checks an address that others connect to.
func (c *checker) requireAddress(key, address string) {
	host, valid := splitAddress(address)
	c.require(valid && isHost(host), key, address, "HOST:PORT, with an IP address or an ASCII host name")
}

// requireListenAddress checks an address to listen on, whose host may be empty.
func (c *checker) requireListenAddress(key, address string) {
	host, valid := splitAddress(address)
	c.require(valid && (host == "" || isHost(host)), key, address, "HOST:PORT or :PORT")
}

// requireURL checks a URL that paths are appended to.
func (c *checker) requireURL(key, value string, schemes ...string) {
	parsed, err := url.Parse(value)
	valid := false
	for _, scheme := range schemes {
		valid = valid || strings.HasPrefix(value, scheme+"://")
	}
	valid = valid && err == nil && isHost(parsed.Hostname()) && parsed.User == nil &&
		!strings.ContainsAny(value, "?# ") && !strings.HasSuffix(value, "/")
	c.require(valid, key, value, "an "+strings.Join(schemes, " or ")+" URL without a query or a final slash")
}

func splitAddress(address string) (host string, valid bool) {
	host, portText, err := net.SplitHostPort(address)
	port, portError := strconv.ParseUint(portText, 10, 16)
	return host, err == nil && portError == nil && port != 0
}

var hostNamePattern = regexp.MustCompile(`^(?i)[a-z0-9]([a-z0-9-]*[a-z0-9])?(\.[a-z0-9]([a-z0-9-]*[a-z0-9])?)*$`)

func isHost(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil || hostNamePattern.MatchString(host)
}
