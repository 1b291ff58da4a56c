package verify

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"heliotrope.example/mtca/mtc"
)

const (
	// MaxRevocationHeaderSize bounds the header of a revocation list. 4,096 ranges take 64 KiB; see also MaxSignedLandmarks.
	MaxRevocationHeaderSize = 1 << 20
	// MaxRevokedSerialsSize bounds the rest of the list. A serial number takes about 2 bytes at most.
	MaxRevokedSerialsSize = 160 << 20
)

// ExpiredSizes contains for log number n, at index n-1, a tree size below which every entry has expired.
type ExpiredSizes []uint64

// Contains reports whether serial is below the size of its log.
func (e ExpiredSizes) Contains(serial mtc.Serial) bool {
	i := int(serial.LogNumber()) - 1
	return 0 <= i && i < len(e) && serial.Index() < e[i]
}

// ContainsRange reports whether a range lies in one log, and below its size.
func (e ExpiredSizes) ContainsRange(serials mtc.SerialRange) bool {
	return serials.Start.LogNumber() == serials.End.LogNumber() && e.Contains(serials.End-1)
}

// Revocations is the part of a CA's revocation list that a snapshot contains apart from the ranges.
type Revocations struct {
	// Number increases with each list.
	Number uint64 `json:"number"`
	// Time is when the CA committed the list, in whole seconds.
	Time time.Time `json:"time"`
	// Expired describes the entries whose revocations the list no longer has.
	Expired ExpiredSizes `json:"expired_sizes,omitempty"`
	// SerialsHash is the SHA-256 hash of the list's encoded serial numbers.
	SerialsHash mtc.Hash `json:"serials_hash"`
	// Serials contains the certificates that were revoked one by one. Snapshots and verifiers share it,
	// so it must not be changed.
	Serials *SerialSet `json:"serials"`
}

// RevocationList contains the revocations of all unexpired certificates of a CA, and its landmarks. The draft
// defines no format for it (Section 7.5); docs/reference/formats.md gives this project's.
type RevocationList struct {
	Revocations
	Ranges    []mtc.SerialRange
	Landmarks SignedLandmarks
	// SerialsSize is the number of bytes that follow the header.
	SerialsSize uint32
}

// Sign returns the two parts of the encoded list: the signed header, and the serial numbers. It
// ignores SerialsHash and SerialsSize.
func (l *RevocationList) Sign(ca *mtc.Signer) (header, serials []byte, err error) {
	if serials, err = l.Serials.MarshalBinary(); err != nil {
		return nil, nil, err
	}
	if len(serials) > MaxRevokedSerialsSize {
		return nil, nil, fmt.Errorf("%d revoked serial numbers take %d bytes, the limit is %d", l.Serials.Len(), len(serials), MaxRevokedSerialsSize)
	}
	hash := sha256.Sum256(serials)
	var builder cryptobyte.Builder
	builder.AddUint64(l.Number)
	builder.AddUint64(uint64(l.Time.Unix()))
	builder.AddUint16LengthPrefixed(func(sizes *cryptobyte.Builder) {
		for _, size := range l.Expired {
			sizes.AddUint64(size)
		}
	})
	builder.AddUint24LengthPrefixed(func(ranges *cryptobyte.Builder) { ranges.AddBytes(mtc.AppendSerialRanges(nil, l.Ranges)) })
	builder.AddUint32(uint32(len(serials)))
	builder.AddBytes(hash[:])
	builder.AddUint24LengthPrefixed(l.Landmarks.marshalLogs)
	contents, err := builder.Bytes()
	if err != nil {
		return nil, nil, err
	}
	signature, err := ca.SignStatement(mtc.LabelRevocations, contents)
	return slices.Concat([]byte(mtc.LabelRevocations), contents, signature), serials, err
}

// ParseRevocationHeader verifies and decodes the header with which data begins, and returns the bytes
// after it. The list has no Serials until DecodeSerials. The caller checks its number and time.
func ParseRevocationHeader(ca *mtc.Verifier, data []byte) (list *RevocationList, rest []byte, err error) {
	list = new(RevocationList)
	input := cryptobyte.String(data)
	var label, signature []byte
	var seconds uint64
	var sizes, ranges, landmarks cryptobyte.String
	if !input.ReadBytes(&label, len(mtc.LabelRevocations)) || string(label) != string(mtc.LabelRevocations) ||
		!input.ReadUint64(&list.Number) || !input.ReadUint64(&seconds) || !input.ReadUint16LengthPrefixed(&sizes) ||
		!input.ReadUint24LengthPrefixed(&ranges) || !input.ReadUint32(&list.SerialsSize) ||
		!input.CopyBytes(list.SerialsHash[:]) || !input.ReadUint24LengthPrefixed(&landmarks) || !input.ReadBytes(&signature, mtc.SignatureSize) {
		return nil, nil, errors.New("not a revocation list of version 1, or a truncated one")
	}
	if err := ca.VerifyStatement(mtc.LabelRevocations, data[len(label):len(data)-len(input)-len(signature)], signature); err != nil {
		return nil, nil, fmt.Errorf("%w: revocation list: %w", ErrUntrusted, err)
	}
	for size := uint64(0); sizes.ReadUint64(&size); {
		list.Expired = append(list.Expired, min(size, mtc.MaxTreeSize))
	}
	if !sizes.Empty() || seconds > math.MaxInt64 || list.SerialsSize > MaxRevokedSerialsSize {
		return nil, nil, fmt.Errorf("revocation list %d has an invalid time, expired size or length", list.Number)
	}
	list.Time = time.Unix(int64(seconds), 0).UTC()
	if list.Ranges, err = mtc.ParseSerialRanges(ranges); err != nil {
		return nil, nil, fmt.Errorf("revocation list %d: %w", list.Number, err)
	}
	if list.Landmarks, err = parseSignedLandmarks(landmarks); err != nil {
		return nil, nil, fmt.Errorf("revocation list %d: %w", list.Number, err)
	}
	return list, input, nil
}

// CheckSerials checks that encoded is the rest of the list whose header was parsed.
func (l *RevocationList) CheckSerials(encoded []byte) error {
	if hash := mtc.Hash(sha256.Sum256(encoded)); hash != l.SerialsHash {
		return fmt.Errorf("%w: the serial numbers of revocation list %d have hash %v, expected %v", ErrUntrusted, l.Number, hash, l.SerialsHash)
	}
	return nil
}

// DecodeSerials sets Serials from the rest of the list. It adds the unexpired serial numbers of
// previous, which may be nil: a revocation is permanent even if the CA has lost its record.
func (l *RevocationList) DecodeSerials(encoded []byte, previous *SerialSet) error {
	if err := l.CheckSerials(encoded); err != nil {
		return err
	}
	serials := new(SerialSet)
	if err := serials.UnmarshalBinary(encoded); err != nil {
		return err
	}
	if previous != nil {
		serials.bitmap.Or(&previous.bitmap)
		serials.RemoveExpired(l.Expired)
	}
	l.Serials = serials
	return nil
}
