package state

import (
	"slices"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
	"heliotrope.example/mtca/mtc"
)

// ListOrigins returns the origins of those of the ascending serials of the CA with caIndex that have an issuance record.
func (t *StreamTable) ListOrigins(reader writebuffer.Reader, caIndex int, serials []mtc.Serial) (*shardapi.OriginList, error) {
	list := new(shardapi.OriginList)
	for _, searched := range t.metadata.Streams {
		if shardapi.GetCAIndex(searched.Epoch) != caIndex {
			continue
		}
		first, err := findSpanEndingAfter(reader, searched.Epoch, searched.Certified, serials[0])
		if err != nil {
			return nil, err
		} else if first.Count == 0 {
			continue
		}
		var sequences []uint64
		var foundSerials []mtc.Serial // parallel to sequences
		err = scanSpans(reader, searched.Epoch, first.FirstSequence, func(span Span) bool {
			index, _ := slices.BinarySearch(serials, span.FirstSerial)
			for ; span.FirstSerial != 0 && index < len(serials) && serials[index] < span.FirstSerial+mtc.Serial(span.Count); index++ {
				sequences = append(sequences, span.FirstSequence+uint64(serials[index]-span.FirstSerial))
				foundSerials = append(foundSerials, serials[index])
			}
			return index < len(serials)
		})
		for start, end := 0, 0; err == nil && start < len(sequences); start = end {
			for end++; end < len(sequences) && sequences[end] == sequences[end-1]+1; {
				end++
			}
			list.Origins, err = appendOrigins(list.Origins, reader, shardapi.Position{Epoch: searched.Epoch, Sequence: sequences[start]}, foundSerials[start:end])
		}
		if err != nil {
			return nil, err
		}
	}
	return list, nil
}

// appendOrigins reads the consecutive issuance records from first, which are those of serials. If one is deleted, it appends none.
func appendOrigins(origins []shardapi.Origin, reader writebuffer.Reader, first shardapi.Position, serials []mtc.Serial) ([]shardapi.Origin, error) {
	extended := origins
	err := ScanIssuances(reader, first.Epoch, first.Sequence, first.Sequence+uint64(len(serials)), func(issuance *shardapi.Issuance) bool {
		origin := shardapi.Origin{Serial: serials[len(extended)-len(origins)], Account: issuance.Account}
		for _, validation := range issuance.Validations {
			if !slices.Contains(origin.Methods, validation.Type) {
				origin.Methods = append(origin.Methods, validation.Type)
			}
		}
		extended = append(extended, origin)
		return true
	})
	if len(extended)-len(origins) < len(serials) {
		return origins, err
	}
	return extended, err
}
