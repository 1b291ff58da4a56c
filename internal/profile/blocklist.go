package profile

import (
	"bufio"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"slices"
	"strings"

	"golang.org/x/net/idna"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var errBlocked = errors.New("the CA's policy forbids this identifier")

// nameBlocklist contains blocked domains and address ranges.
type nameBlocklist struct {
	domains map[string]bool
	// parents contains the parent of each domain, whose wildcard would match that domain.
	parents  map[string]bool
	prefixes []netip.Prefix
}

func newNameBlocklist() *nameBlocklist {
	return &nameBlocklist{domains: make(map[string]bool), parents: make(map[string]bool)}
}

// NormalizeBlockedName returns the canonical form of a domain, an IP address or an IP range.
func NormalizeBlockedName(entry string) (string, error) {
	if address, err := netip.ParseAddr(entry); err == nil {
		return netip.PrefixFrom(address.Unmap(), address.Unmap().BitLen()).String(), nil
	}
	if prefix, err := netip.ParsePrefix(entry); err == nil && !prefix.Addr().Is4In6() {
		return prefix.Masked().String(), nil
	}
	domain, err := idna.Lookup.ToASCII(strings.Trim(strings.TrimPrefix(entry, "*."), "."))
	if err == nil {
		err = checkNameSyntax(domain)
	}
	if err != nil {
		return "", fmt.Errorf("%q is not a domain name, an IP address or an IP range: %w", entry, err)
	}
	return domain, nil
}

func (b *nameBlocklist) addEntry(entry string) error {
	name, err := NormalizeBlockedName(entry)
	if err != nil {
		return err
	}
	if prefix, err := netip.ParsePrefix(name); err == nil {
		b.prefixes = append(b.prefixes, prefix)
		return nil
	}
	_, parent, _ := strings.Cut(name, ".")
	b.domains[name], b.parents[parent] = true, true
	return nil
}

func (b *nameBlocklist) containsName(name string, wildcard bool) bool {
	if wildcard && b.parents[name] {
		return true
	}
	for ; name != ""; _, name, _ = strings.Cut(name, ".") {
		if b.domains[name] {
			return true
		}
	}
	return false
}

func (b *nameBlocklist) containsAddress(address netip.Addr) bool {
	return slices.ContainsFunc(b.prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// keyBlocklist contains the SHA-256 hashes of blocked SubjectPublicKeyInfo structures.
type keyBlocklist map[[sha256.Size]byte]bool

// ParseKeyHash parses the SHA-256 hash of a SubjectPublicKeyInfo, in hexadecimal or base64.
func ParseKeyHash(entry string) ([sha256.Size]byte, error) {
	decode := base64.StdEncoding.DecodeString
	if len(entry) == hex.EncodedLen(sha256.Size) {
		decode = hex.DecodeString
	}
	hash, err := decode(entry)
	if err != nil || len(hash) != sha256.Size {
		return [sha256.Size]byte{}, fmt.Errorf("%q is not a SHA-256 hash in hexadecimal or base64", entry)
	}
	return [sha256.Size]byte(hash), nil
}

func (b keyBlocklist) addEntry(entry string) error {
	hash, err := ParseKeyHash(entry)
	if err == nil {
		b[hash] = true
	}
	return err
}

// Blocklist contains the names and keys that the operator's rules block. The zero value is empty.
type Blocklist struct {
	names nameBlocklist
	keys  keyBlocklist
}

// NewBlocklist takes names and keyHashes as in the files. After an error, the result contains the valid ones.
func NewBlocklist(names, keyHashes []string) (_ *Blocklist, err error) {
	list := &Blocklist{*newNameBlocklist(), make(keyBlocklist)}
	for _, name := range names {
		err = errors.Join(err, list.names.addEntry(name))
	}
	for _, hash := range keyHashes {
		err = errors.Join(err, list.keys.addEntry(hash))
	}
	return list, err
}

// ContainsKey takes the SHA-256 hash of a SubjectPublicKeyInfo.
func (b *Blocklist) ContainsKey(hash [sha256.Size]byte) bool { return b.keys[hash] }

// ContainsAny reports whether one of the DNS names and IP addresses of a certificate is blocked.
func (b *Blocklist) ContainsAny(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		if address, err := netip.ParseAddr(name); err == nil {
			return b.names.containsAddress(address)
		}
		return b.names.containsName(strings.CutPrefix(name, "*."))
	})
}

// WithBlocked returns a copy of p, which is a result of New, that also applies the result of NewBlocklist.
func (p *Policy) WithBlocked(names, keyHashes []string) (*Policy, error) {
	added, err := NewBlocklist(names, keyHashes)
	extended := *p
	extended.addedNames, extended.addedKeys = added.names, added.keys
	return &extended, err
}

// readListFile passes each entry of the file at path to addEntry. An empty path is an empty list.
func readListFile(path string, addEntry func(string) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := readList(file, addEntry); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// readList reads one entry a line. It skips empty lines and comments, which start with '#'.
func readList(reader io.Reader, addEntry func(string) error) error {
	scanner := bufio.NewScanner(transform.NewReader(reader, unicode.BOMOverride(transform.Nop)))
	lineNumber := 0
	for scanner.Scan() {
		lineNumber++
		line := strings.TrimSpace(scanner.Text())
		if strings.Contains(line, "\r") {
			return fmt.Errorf("line %d: lines must end with LF or CRLF, not CR alone", lineNumber)
		}
		entry, _, _ := strings.Cut(line, "#")
		if entry = strings.TrimSpace(entry); entry == "" {
			continue
		}
		if err := addEntry(entry); err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	if scanner.Err() == nil && lineNumber == 0 {
		return errors.New("the file is empty, as after a failed export; a list without entries needs a comment line")
	}
	return scanner.Err()
}
