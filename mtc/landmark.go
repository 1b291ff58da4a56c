package mtc

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Landmark is a tree size that relying parties learn in advance (Section 6.4.1).
// The zero value is landmark 0, which every log has.
type Landmark struct {
	Number uint64 `json:"number"`
	Size   uint64 `json:"size"`
	// Expiry is in seconds since the epoch, at or after the notAfter time of
	// every entry below Size.
	Expiry uint64 `json:"expiry"`
}

// IsActive reports whether the landmark has not expired at the given time.
func (l Landmark) IsActive(now time.Time) bool {
	return l.Number > 0 && l.Expiry >= uint64(max(now.Unix(), 0))
}

// FindLandmark returns the landmark that first covers index, and its subtree
// that contains index (Section 6.4.4). landmarks is consecutive and oldest first.
// ok is false unless it contains that landmark and its predecessor; landmark 0 is
// implied.
func FindLandmark(landmarks []Landmark, index uint64) (landmark Landmark, subtree Subtree, ok bool) {
	i, _ := slices.BinarySearchFunc(landmarks, index, func(l Landmark, index uint64) int {
		if l.Size <= index {
			return -1
		}
		return 1
	})
	if i == len(landmarks) || (i == 0 && landmarks[0].Number != 1) {
		return Landmark{}, Subtree{}, false
	}
	var previous Landmark
	if i > 0 {
		previous = landmarks[i-1]
	}
	left, right := CoverInterval(previous.Size, landmarks[i].Size)
	if left.Contains(index) {
		return landmarks[i], left, true
	}
	return landmarks[i], right, true
}

// MarshalLandmarks returns the landmarks document at the given time (mtc-tlog,
// Landmarks): the active landmarks and the newest expired one. landmarks is
// consecutive and oldest first. It must begin with an expired landmark or with
// landmark 1, or be empty.
func MarshalLandmarks(landmarks []Landmark, now time.Time) []byte {
	if len(landmarks) == 0 || landmarks[0].Number == 1 {
		landmarks = append([]Landmark{{}}, landmarks...)
	}
	document := fmt.Appendf(nil, "%d\n", landmarks[len(landmarks)-1].Number)
	for _, landmark := range slices.Backward(landmarks) {
		document = fmt.Appendf(document, "%d %d\n", landmark.Size, landmark.Expiry)
		if !landmark.IsActive(now) {
			break
		}
	}
	return document
}

// ParseLandmarks decodes a landmarks document. The result is consecutive and
// oldest first. Its first element is the newest landmark that has expired at the
// given time, and all others are active.
func ParseLandmarks(document []byte, now time.Time) ([]Landmark, error) {
	header, lines, _ := strings.Cut(string(document), "\n")
	latestNumber, err := ParseDecimal(header)
	if err != nil || latestNumber > MaxTreeSize {
		return nil, fmt.Errorf("landmarks: header %.32q is not a landmark number below 2^48", header)
	}
	var landmarks []Landmark
	for line := range strings.Lines(lines) {
		count := uint64(len(landmarks))
		if count > latestNumber {
			return nil, fmt.Errorf("landmarks: more than %d lines follow the header %d", count, latestNumber)
		}
		landmark, err := parseLandmarkLine(line, latestNumber-count)
		if err != nil {
			return nil, fmt.Errorf("landmarks: line %d: %w", count+2, err)
		}
		if count > 0 && (landmark.Size >= landmarks[count-1].Size || landmark.Expiry > landmarks[count-1].Expiry) {
			return nil, fmt.Errorf("landmarks: %+v cannot precede %+v", landmark, landmarks[count-1])
		}
		landmarks = append(landmarks, landmark)
	}
	expiredIndex := slices.IndexFunc(landmarks, func(l Landmark) bool { return !l.IsActive(now) })
	if expiredIndex < 0 {
		return nil, fmt.Errorf("landmarks: no landmark has expired at %s; the document is truncated or the local clock is behind",
			now.UTC().Format(time.RFC3339))
	}
	landmarks = landmarks[:expiredIndex+1]
	slices.Reverse(landmarks)
	return landmarks, nil
}

func parseLandmarkLine(line string, number uint64) (Landmark, error) {
	line, hasNewline := strings.CutSuffix(line, "\n")
	sizeField, expiryField, _ := strings.Cut(line, " ")
	size, sizeErr := ParseDecimal(sizeField)
	expiry, expiryErr := ParseDecimal(expiryField)
	if !hasNewline || sizeErr != nil || expiryErr != nil || size > MaxTreeSize {
		return Landmark{}, fmt.Errorf("%.64q is not a tree size below 2^48, a space, an expiry and a newline", line)
	}
	if (number == 0) != (size == 0) || (number == 0 && expiry != 0) {
		return Landmark{}, errors.New("landmark 0 must have size 0 and expiry 0, and no other may have size 0")
	}
	if number > size { // Sizes increase strictly from 0.
		return Landmark{}, fmt.Errorf("landmark %d cannot have the smaller size %d", number, size)
	}
	return Landmark{number, size, expiry}, nil
}
