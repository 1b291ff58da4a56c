package check

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"filippo.io/torchwood"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/tlog"

	"heliotrope.example/mtca/internal/sim/history"
)

// subtree is the interval [start, end) of a log. A checkpoint is a subtree from 0.
type subtree struct {
	origin     string
	start, end int64
}

func (s subtree) String() string { return fmt.Sprintf("[%d, %d) of %s", s.start, s.end, s.origin) }

// cosigning is an upload that a mirror responded with a checkpoint cosignature.
type cosigning struct {
	mirror string
	tree   subtree
	call   history.Call
}

// checkMirrorExchange compares every signed statement of an exchange with the final log. Statements that are all part
// of one log are consistent with each other, so no two machines need to compare theirs.
func (c *checker) checkMirrorExchange(exchange *history.MirrorExchange) {
	var err error
	switch {
	case exchange.Endpoint == "add-checkpoint":
		err = c.checkAddCheckpoint(exchange)
	case exchange.Endpoint == "sign-subtree":
		err = c.checkSignSubtree(exchange)
	case exchange.Endpoint == "add-entries" && exchange.Call.Status == http.StatusOK:
		err = c.checkAddEntries(exchange)
	default:
		return // The exchange has no signature.
	}
	if err != nil {
		err = fmt.Errorf("%s to %s at %v, status %d: %w", exchange.Endpoint, exchange.Mirror, exchange.Call.Start, exchange.Call.Status, err)
	}
	c.summary.addCase(NoFork, err)
}

// checkSignedCheckpoint verifies the signatures of a checkpoint, and that the final log extends it.
func (c *checker) checkSignedCheckpoint(text []byte) (*signedCheckpoint, error) {
	signed, err := c.keys.openCheckpoint(text)
	if err != nil {
		return nil, err
	}
	return signed, c.compareWithFinalLog(subtree{signed.Origin, 0, signed.N}, signed.Hash)
}

func (c *checker) compareWithFinalLog(signed subtree, hash tlog.Hash) error {
	expected, err := c.hashFinalSubtree(signed)
	if err == nil && hash != expected {
		err = fmt.Errorf("%v has the hash %v, but %v in the final log", signed, hash, expected)
	}
	return err
}

// checkAddCheckpoint ignores the status: a signature that a mirror rejected is still evidence (tlog-witness).
func (c *checker) checkAddCheckpoint(exchange *history.MirrorExchange) error {
	_, text, _ := bytes.Cut(exchange.Request, []byte("\n\n"))
	signed, err := c.checkSignedCheckpoint(text)
	if err == nil && signed.hasCASignature {
		c.sealTimestamps[subtree{signed.Origin, 0, signed.N}] = signed.caTimestamp
		c.checkSigningTime(exchange, signed)
	}
	return err
}

// checkAddEntries requires the response to cosign the final log's root at upload_end (tlog-mirror, add-entries).
func (c *checker) checkAddEntries(exchange *history.MirrorExchange) error {
	request := cryptobyte.String(exchange.Request)
	var origin cryptobyte.String
	var uploadStart, uploadEnd uint64
	if !request.ReadUint8LengthPrefixed(&origin) || !request.ReadUint64(&uploadStart) || !request.ReadUint64(&uploadEnd) {
		return fmt.Errorf("request 0x%.40x has no complete header", exchange.Request)
	}
	tree := subtree{string(origin), 0, int64(uploadEnd)}
	root, err := c.hashFinalSubtree(tree)
	if err != nil {
		return err
	}
	checkpoint := torchwood.Checkpoint{Origin: tree.origin, Tree: tlog.Tree{N: tree.end, Hash: root}}
	signed, err := c.keys.openCheckpoint(fmt.Appendf(nil, "%v\n%s", checkpoint, exchange.Response))
	if err != nil {
		return fmt.Errorf("response does not cosign the final log: %w", err)
	}
	c.checkSigningTime(exchange, signed)
	c.cosignings = append(c.cosignings, cosigning{exchange.Mirror, tree, exchange.Call})
	return nil
}

// checkSignSubtree checks the mirror's checkpoint in the request, and its subtree cosignature (tlog-witness).
func (c *checker) checkSignSubtree(exchange *history.MirrorExchange) error {
	header, text, _ := bytes.Cut(exchange.Request, []byte("\n\n"))
	signed, err := c.checkSignedCheckpoint(text)
	if err != nil {
		return err
	}
	requested := subtree{origin: signed.Origin}
	var encodedHash string
	if _, err := fmt.Sscanf(string(header), "subtree %d %d\n%s", &requested.start, &requested.end, &encodedHash); err != nil {
		return fmt.Errorf("request %.80q: %w", header, err)
	}
	hash, err := tlog.ParseHash(encodedHash)
	if err == nil {
		err = c.compareWithFinalLog(requested, hash)
	}
	if err != nil || exchange.Call.Status != http.StatusOK {
		return err
	}
	signature, err := base64.StdEncoding.DecodeString(strings.TrimSpace(string(exchange.Response)))
	if err != nil || len(signed.mirrors) != 1 || !signed.mirrors[0].verifySubtree(0, requested, hash, signature) {
		return fmt.Errorf("response %.40q is not the mirror's cosignature of %v", exchange.Response, requested)
	}
	return nil
}

func (c *checker) checkSealTimestamps() {
	trees := slices.SortedFunc(maps.Keys(c.sealTimestamps), func(a, b subtree) int {
		return cmp.Or(strings.Compare(a.origin, b.origin), cmp.Compare(a.end, b.end))
	})
	for index := 1; index < len(trees); index++ {
		smaller, larger := trees[index-1], trees[index]
		if smaller.origin != larger.origin {
			continue
		}
		var err error
		if c.sealTimestamps[larger] < c.sealTimestamps[smaller] {
			err = fmt.Errorf("%v has the timestamp %d, but size %d has %d", larger, c.sealTimestamps[larger], smaller.end, c.sealTimestamps[smaller])
		}
		c.summary.addCase(SealTimestamps, err)
	}
}

// checkCosigningOrder compares each cosignature with the largest that its mirror had returned before the request.
func (c *checker) checkCosigningOrder() {
	type mirroredLog struct{ mirror, origin string }
	largestSizes := map[mirroredLog]int64{}
	byEnd := slices.SortedFunc(slices.Values(c.cosignings), func(a, b cosigning) int { return cmp.Compare(a.call.End, b.call.End) })
	slices.SortFunc(c.cosignings, func(a, b cosigning) int { return cmp.Compare(a.call.Start, b.call.Start) })
	for _, current := range c.cosignings {
		for ; len(byEnd) > 0 && byEnd[0].call.End < current.call.Start; byEnd = byEnd[1:] {
			log := mirroredLog{byEnd[0].mirror, byEnd[0].tree.origin}
			largestSizes[log] = max(largestSizes[log], byEnd[0].tree.end)
		}
		var err error
		if largest := largestSizes[mirroredLog{current.mirror, current.tree.origin}]; current.tree.end < largest {
			err = fmt.Errorf("%s cosigned %v at %v, after size %d", current.mirror, current.tree, current.call.Start, largest)
		}
		c.summary.addCase(MirrorOrder, err)
	}
}
