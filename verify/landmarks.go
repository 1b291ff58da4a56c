package verify

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"heliotrope.example/mtca/mtc"
)

// MaxSignedLandmarks bounds the landmarks in a revocation list, apart from the first of each log. They take 512 KiB.
const MaxSignedLandmarks = 1 << 15

// SignedLandmarks contains for log number n, at index n-1, consecutive landmarks, oldest first. The first is
// landmark 0 or has expired. It has an element for each log that the CA has opened.
type SignedLandmarks [][]mtc.Landmark

// SelectActive returns the landmarks of a log in the form of mtc.ParseLandmarks, or nil if the log is not in use.
func (s SignedLandmarks) SelectActive(logNumber uint16, now time.Time) []mtc.Landmark {
	if logNumber == 0 || int(logNumber) > len(s) {
		return nil
	}
	landmarks := s[logNumber-1]
	for len(landmarks) > 1 && !landmarks[1].IsActive(now) {
		landmarks = landmarks[1:]
	}
	return landmarks
}

func (s SignedLandmarks) marshalLogs(logs *cryptobyte.Builder) {
	for _, landmarks := range s {
		logs.AddUint64(landmarks[0].Number)
		logs.AddUint24LengthPrefixed(func(list *cryptobyte.Builder) {
			for _, landmark := range landmarks {
				list.AddUint64(landmark.Size)
				list.AddUint64(landmark.Expiry)
			}
		})
	}
}

func parseSignedLandmarks(logs cryptobyte.String) (signed SignedLandmarks, err error) {
	for !logs.Empty() {
		var next mtc.Landmark
		var list cryptobyte.String
		if !logs.ReadUint64(&next.Number) || !logs.ReadUint24LengthPrefixed(&list) || list.Empty() {
			return nil, errors.New("the landmarks are truncated")
		}
		var landmarks []mtc.Landmark
		for ; !list.Empty(); next.Number++ {
			previous := next
			if !list.ReadUint64(&next.Size) || !list.ReadUint64(&next.Expiry) || next.Number > next.Size || next.Size > mtc.MaxTreeSize ||
				len(landmarks) > 0 && (next.Size <= previous.Size || next.Expiry < previous.Expiry) {
				return nil, fmt.Errorf("landmark %d of log %d has an invalid size or expiry", next.Number, len(signed)+1)
			}
			landmarks = append(landmarks, next)
		}
		signed = append(signed, landmarks)
	}
	return signed, nil
}
