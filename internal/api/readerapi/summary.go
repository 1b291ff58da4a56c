package readerapi

import (
	"hash/crc32"

	"heliotrope.example/mtca/mtc"
)

//msgp:vartuple EntrySummary

// EntrySummary is what a renewal needs of a certificate's log entry. The zero value stands for an unknown entry.
type EntrySummary struct {
	NotBefore, NotAfter int64 // Unix seconds
	// Checksum, together with the validity period, tells the logged entry from another that a restored shard has at its
	// position. It is no defense against an entry that a client supplies.
	Checksum uint16
}

// SummarizeEntry returns the zero summary for a null or malformed entry.
func SummarizeEntry(entry []byte) EntrySummary {
	notBefore, notAfter, err := mtc.ReadEntryValidity(entry)
	if err != nil {
		return EntrySummary{}
	}
	return EntrySummary{notBefore, notAfter, uint16(crc32.ChecksumIEEE(entry))}
}

// IsKnown reports whether s describes a certificate.
func (s EntrySummary) IsKnown() bool { return s != EntrySummary{} }
