package load

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segmentio/asm/base64"

	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

const (
	// clockSkew is the difference between machines' clocks that verification tolerates.
	clockSkew             = time.Minute
	certificateBufferSize = 64 << 10
	maxRejectedRecords    = 100
	maxRememberedSubtrees = 1 << 16
)

var certificateBufferPool = sync.Pool{New: func() any { return new([certificateBufferSize]byte) }}

// certificateChecker holds what verifying and recording certificates needs.
type certificateChecker struct {
	// standalone has no snapshot, so it requires cosignatures. It is nil without Target.Trust.
	standalone *verify.Verifier
	landmarks  landmarkVerifier

	rejectedCount atomic.Int64
	mutex         sync.Mutex
	recorded      map[mtc.Hash]bool // hashes of the subtrees with a history.Certificate
}

func newCertificateChecker(config *Config) (*certificateChecker, error) {
	if config.LandmarkFraction > 0 && (config.Trust == "" || config.LogURL == "") {
		return nil, errors.New("--landmark-fraction needs --trust and --log-url")
	}
	if config.History != nil && config.Trust == "" {
		return nil, errors.New("--history needs --trust")
	}
	checker := &certificateChecker{recorded: map[mtc.Hash]bool{}}
	if config.Trust == "" {
		return checker, nil
	}
	trust, err := verify.LoadTrust(config.Trust)
	if err != nil {
		return nil, fmt.Errorf("--trust: %w", err)
	}
	if checker.standalone, err = verify.NewVerifier(trust, nil); err != nil {
		return nil, fmt.Errorf("--trust: %w", err)
	}
	if config.LandmarkFraction > 0 {
		if checker.landmarks.log, err = logclient.New(config.LogURL, nil); err != nil {
			return nil, fmt.Errorf("--log-url: %w", err)
		}
	}
	checker.landmarks.verifier.Store(checker.standalone)
	return checker, nil
}

// acceptCertificate verifies the response body of order's certificate URL, and notes it for the history.
func (g *Generator) acceptCertificate(order *plannedOrder, body []byte) error {
	if g.checker.standalone == nil {
		return wrapWrongAnswer(order, checkContents(order, body))
	}
	buffer := certificateBufferPool.Get().(*[certificateBufferSize]byte)
	defer certificateBufferPool.Put(buffer)
	result, err := verifyCertificate(g.checker.standalone, buffer[:0], body)
	if err == nil {
		err = acmeclient.CheckCertificate(result.Certificate, order.names, order.publicKeyInfo)
	}
	if err != nil {
		g.recordRejection(body)
		return wrapWrongAnswer(order, err)
	}
	order.issued = describeCertificate(order, result.Certificate)
	record := &order.record
	record.Step, record.Serial, record.LeafHash = history.StepDone, formatHistorySerial(result), bytes.Clone(result.LeafHash[:16])
	if writer := g.config.History; writer != nil {
		record.SubtreeStart, record.SubtreeEnd, record.Body = result.Subtree.Start, result.Subtree.End, computeLeafDigest(body)
		if g.checker.recordSubtree(result.SubtreeHash) {
			writer.Write(history.Record{Certificate: &history.Certificate{Received: writer.Now(), PEM: body}})
		}
	}
	return nil
}

func (g *Generator) recordRejection(body []byte) {
	if writer := g.config.History; g.checker.rejectedCount.Add(1) <= maxRejectedRecords {
		writer.Write(history.Record{Certificate: &history.Certificate{Received: writer.Now(), Rejected: true, PEM: body}})
	}
}

func wrapWrongAnswer(order *plannedOrder, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: certificate of %s: %w", errWrongAnswer, order.state.URL, err)
}

// verifyCertificate verifies the first PEM block of body. The result refers to buffer, which may be nil.
func verifyCertificate(verifier *verify.Verifier, buffer, body []byte) (*verify.Result, error) {
	der, err := decodeCertificate(buffer, body)
	if err != nil {
		return nil, err
	}
	return verifier.Verify(der, verify.Options{Time: time.Now().Add(clockSkew)})
}

// decodeCertificate decodes the certificate with which body starts (RFC 8555, Section 9.1). It replaces
// pem.Decode, which takes over ten times as long for 14 KB.
func decodeCertificate(buffer, body []byte) ([]byte, error) {
	text, isCertificate := bytes.CutPrefix(body, []byte("-----BEGIN CERTIFICATE-----"))
	end := bytes.IndexByte(text, '-')
	if !isCertificate || end < 0 || !bytes.HasPrefix(text[end:], []byte("-----END CERTIFICATE-----")) {
		return nil, fmt.Errorf("response starts with %.40q, expected a complete PEM certificate", body)
	}
	// The vector decoder stops at a line break, so the lines are joined first, behind the room for the result.
	maxSize := base64.StdEncoding.DecodedLen(end)
	buffer = slices.Grow(buffer[:0], maxSize+end)[:maxSize]
	joined := buffer[maxSize:]
	for line := range bytes.SplitSeq(text[:end], []byte("\n")) {
		joined = append(joined, line...)
	}
	size, err := base64.StdEncoding.Decode(buffer, joined)
	return buffer[:size:size], err
}

// computeLeafDigest leaves out the CA certificate, which follows the leaf for some clients only.
func computeLeafDigest(body []byte) history.Digest {
	const leafEnd = "-----END CERTIFICATE-----\n"
	if index := bytes.Index(body, []byte(leafEnd)); index >= 0 {
		body = body[:index+len(leafEnd)]
	}
	return history.ComputeDigest(body)
}

// checkContents checks what can be checked without the CA's keys.
func checkContents(order *plannedOrder, body []byte) error {
	certificates, err := acmeclient.ParseCertificates(body)
	if err != nil {
		return err
	}
	leaf, now := certificates[0], time.Now().Add(clockSkew)
	if now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
		return fmt.Errorf("validity period is %v to %v", leaf.NotBefore, leaf.NotAfter)
	}
	order.issued = describeCertificate(order, leaf)
	return acmeclient.CheckCertificate(leaf, order.names, order.publicKeyInfo)
}

// recordSubtree reports whether hash is new. Forgetting a hash only repeats a record.
func (c *certificateChecker) recordSubtree(hash mtc.Hash) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.recorded[hash] {
		return false
	}
	if len(c.recorded) >= maxRememberedSubtrees {
		clear(c.recorded)
	}
	c.recorded[hash] = true
	return true
}

// formatHistorySerial returns the serial number of a certificate with the log number that is unique among all CAs.
func formatHistorySerial(result *verify.Result) uint64 {
	return uint64(sequencerapi.CAIndex(result.CAIndex).ToClusterSerial(result.Serial))
}
