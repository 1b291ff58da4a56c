package loggen

import (
	"bytes"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/crypto/cryptobyte/asn1"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/sim/testkey"
	"heliotrope.example/mtca/mtc"
)

const (
	// entriesPerSecond is the ordinary load: about 6 million certificates a day.
	entriesPerSecond = 70
	minLabelLength   = 5
	labelLengthCount = 8
	labelAlphabet    = "aabcdeeefghiiklmnnooprrssttuvwy0" // 32 characters, weighted like English
	utcTimeLayout    = "060102150405Z"
	// validitySize covers both UTCTime values and the 2-byte header between them.
	validitySize = 2*len(utcTimeLayout) + 2
)

// template is an entry from the CA's own profile code, with the offsets of the fields that vary.
type template struct {
	entry          []byte
	validityOffset int
	keyHashOffset  int
	labelOffsets   []int
	labelLength    int
}

// EntrySource computes the entry at any index of a generated log. It is safe for concurrent use.
//
// Entries differ in name, validity period and public key hash. Of ten, six have one name, three
// have two and one has five; seven have a P-256 key and three an RSA key. The public key hash is
// a pseudorandom value that is unique to the index, so no certificate exists for an entry.
type EntrySource struct {
	templates      []template // each equally likely
	firstNotBefore int64      // Unix seconds
	minNotBefore   int64      // see LimitAge
	lifetime       time.Duration
}

// NewEntrySource returns the entries of a log of the CA caID that reaches size at endTime.
func NewEntrySource(caID mtc.TrustAnchorID, size uint64, endTime time.Time) (*EntrySource, error) {
	policy, err := profile.New(profile.Config{CAID: caID, AllowedSuffixes: []string{"test"}})
	if err != nil {
		return nil, err
	}
	publicKeyInfos, err := createPublicKeyInfos()
	if err != nil {
		return nil, err
	}
	source := &EntrySource{}
	for _, prefixes := range listNamePrefixes() {
		for _, publicKeyInfo := range publicKeyInfos {
			for labelLength := minLabelLength; labelLength < minLabelLength+labelLengthCount; labelLength++ {
				if err := source.addTemplate(policy, prefixes, labelLength, publicKeyInfo, endTime); err != nil {
					return nil, err
				}
			}
		}
	}
	source.firstNotBefore -= int64(size / entriesPerSecond)
	if year := time.Unix(source.firstNotBefore, 0).Year(); year < 1970 {
		return nil, fmt.Errorf("a log of %d entries at %d per second would start in the year %d", size, entriesPerSecond, year)
	}
	return source, nil
}

func listNamePrefixes() [][]string {
	one, two, five := []string{""}, []string{"", "www."}, []string{"", "api.", "mail.", "shop.", "www."}
	return [][]string{one, one, one, one, one, one, two, two, two, five}
}

func createPublicKeyInfos() ([][]byte, error) {
	factory := testkey.NewFactory()
	var publicKeyInfos [][]byte
	for _, share := range []struct {
		keyType testkey.Type
		count   int
	}{{testkey.P256, 7}, {testkey.RSA2048, 3}} {
		key, err := factory.DeriveKey(share.keyType, [32]byte{})
		if err != nil {
			return nil, err
		}
		publicKeyInfo, err := x509.MarshalPKIXPublicKey(key.Public())
		if err != nil {
			return nil, err
		}
		publicKeyInfos = append(publicKeyInfos, slices.Repeat([][]byte{publicKeyInfo}, share.count)...)
	}
	return publicKeyInfos, nil
}

// LimitAge raises each earlier notBefore to minNotBefore. The sequencer logs a null entry in place of one that is a day old.
func (s *EntrySource) LimitAge(minNotBefore time.Time) { s.minNotBefore = minNotBefore.Unix() }

func (s *EntrySource) addTemplate(policy *profile.Policy, prefixes []string, labelLength int, publicKeyInfo []byte, now time.Time) error {
	label := strings.Repeat("q", labelLength)
	var identifiers []acme.Identifier
	for _, prefix := range prefixes {
		identifiers = append(identifiers, acme.Identifier{Type: acme.IdentifierDNS, Value: prefix + label + ".test"})
	}
	identifiers, problem := policy.CheckIdentifiers(policy.DefaultProfile(), identifiers)
	if problem != nil {
		return problem
	}
	entry, err := policy.BuildEntry(policy.DefaultProfile(), identifiers, publicKeyInfo, now)
	if err != nil {
		return err
	}
	fields, err := mtc.ParseEntry(entry)
	if err != nil {
		return err
	}
	result := template{
		entry:          entry,
		validityOffset: bytes.Index(entry, fields.NotBefore.AppendFormat(nil, utcTimeLayout)),
		keyHashOffset:  bytes.Index(entry, fields.PublicKeyInfoHash[:]),
		labelLength:    labelLength,
	}
	for offset := range entry {
		if bytes.HasPrefix(entry[offset:], []byte(label+".test")) {
			result.labelOffsets = append(result.labelOffsets, offset)
		}
	}
	s.templates = append(s.templates, result)
	s.firstNotBefore, s.lifetime = fields.NotBefore.Unix(), fields.NotAfter.Sub(fields.NotBefore)
	return nil
}

// EntryBuffer is memory that EntrySource.Generate reuses. The zero value is ready for use.
type EntryBuffer struct {
	data    []byte
	entries [][]byte
}

// Generate returns entries [start, end). They are valid until the next call with buffer.
func (s *EntrySource) Generate(buffer *EntryBuffer, start, end uint64) [][]byte {
	data, entries := buffer.data[:0], buffer.entries[:0]
	validity := make([]byte, 0, validitySize)
	for index := start; index < end; index++ {
		if index == start || index%entriesPerSecond == 0 {
			notBefore := time.Unix(max(s.minNotBefore, s.firstNotBefore+int64(index/entriesPerSecond)), 0).UTC()
			validity = append(notBefore.AppendFormat(validity[:0], utcTimeLayout), byte(asn1.UTCTime), byte(len(utcTimeLayout)))
			validity = notBefore.Add(s.lifetime).AppendFormat(validity, utcTimeLayout)
		}
		template := &s.templates[deriveWord(index, 0)%uint64(len(s.templates))]
		data = append(data, template.entry...)
		entry := data[len(data)-len(template.entry) : len(data) : len(data)]
		template.fillEntry(entry, index, validity)
		entries = append(entries, entry)
	}
	buffer.data, buffer.entries = data, entries
	return entries
}

func (t *template) fillEntry(entry []byte, index uint64, validity []byte) {
	copy(entry[t.validityOffset:], validity)
	for word := range 4 {
		binary.LittleEndian.PutUint64(entry[t.keyHashOffset+8*word:], deriveWord(index, 1+word))
	}
	label := entry[t.labelOffsets[0]:][:t.labelLength]
	for i, bits := 0, deriveWord(index, 5); i < len(label); i, bits = i+1, bits>>5 {
		label[i] = labelAlphabet[bits%32]
	}
	for _, offset := range t.labelOffsets[1:] {
		copy(entry[offset:], label)
	}
}

// deriveWord returns one of 8 pseudorandom words of an index. It is the output function of
// SplitMix64, a bijection, so no two words of a log are equal.
func deriveWord(index uint64, word int) uint64 {
	x := (index<<3 + uint64(word) + 1) * 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
