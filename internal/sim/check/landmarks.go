package check

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// landmark is a line of a landmarks document.
type landmark struct {
	number, size int64
	expiry       int64 // Unix seconds
}

// parseLandmarks returns the landmarks oldest first (mtc-tlog, Landmarks).
func parseLandmarks(document string) (landmarks []landmark, err error) {
	header, body, _ := strings.Cut(document, "\n")
	var next landmark
	if _, err := fmt.Sscanf(header, "%d", &next.number); err != nil {
		return nil, fmt.Errorf("header %.40q: %w", header, err)
	}
	for line := range strings.Lines(body) {
		previous := next
		if _, err := fmt.Sscanf(line, "%d %d\n", &next.size, &next.expiry); err != nil {
			return nil, fmt.Errorf("line %.40q: %w", line, err)
		}
		if next.number < 0 || len(landmarks) > 0 && (next.size >= previous.size || next.expiry > previous.expiry) {
			return nil, fmt.Errorf("landmark %d has size %d and expiry %d, and its successor %d and %d", next.number, next.size, next.expiry, previous.size, previous.expiry)
		}
		landmarks = append(landmarks, next)
		next.number--
	}
	slices.Reverse(landmarks)
	return landmarks, nil
}

// fetchLandmarks checks that readers agree on the landmarks that they have in common, and keeps the newest list.
func (c *checker) fetchLandmarks(ctx context.Context, log *finalLog) {
	known := map[int64]landmark{}
	for _, source := range log.sources {
		if source.mirrorName != "" || source.err != nil {
			continue
		}
		document, err := source.fetchDocument(ctx, "landmarks")
		var landmarks []landmark
		if err == nil {
			landmarks, err = parseLandmarks(string(document))
		}
		if err != nil {
			c.summary.addViolation(Landmarks, "landmarks of %s: %v", source.url, err)
		}
		for _, current := range landmarks {
			if earlier, found := known[current.number]; found && earlier != current {
				c.summary.addViolation(Landmarks, "%s has the landmark %+v, and another reader %+v", source.url, current, earlier)
			}
			known[current.number] = current
		}
		if log.landmarks == nil || len(landmarks) > 0 && landmarks[len(landmarks)-1].number > log.landmarks[len(log.landmarks)-1].number {
			log.landmarks = landmarks
		}
	}
}

// findLandmark returns the index of the first landmark that covers an entry, or len(l.landmarks).
func (l *finalLog) findLandmark(entryIndex int64) int {
	index, _ := slices.BinarySearchFunc(l.landmarks, entryIndex+1, func(candidate landmark, size int64) int { return int(candidate.size - size) })
	return index
}

// checkLandmarks takes the latest notAfter among the entries that each landmark is the first to cover.
func (c *checker) checkLandmarks(log *finalLog, latestNotAfter map[int]int64) {
	for index, current := range log.landmarks {
		var err error
		if current.size > log.tree.N || current.expiry < latestNotAfter[index] {
			err = fmt.Errorf("log %d of size %d has the landmark %+v over an entry with notAfter %d", log.number, log.tree.N, current, latestNotAfter[index])
		}
		if current.number > 0 {
			c.summary.addCase(Landmarks, err)
		}
	}
}
