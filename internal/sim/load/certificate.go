package load

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

const (
	// clockSkew is the difference between machines' clocks that verification tolerates.
	clockSkew             = time.Minute
	maxRejectedRecords    = 100
	maxRememberedSubtrees = 1 << 16
)

// certificateChecker contains what verifying and recording certificates needs.
type certificateChecker struct {
	// standalone has no snapshot, so it requires cosignatures. It is nil without Target.Trust.
	standalone *verify.Verifier
	landmarks  landmarkVerifier

	rejectedCount atomic.Int64
	mutex         sync.Mutex
	recorded      map[recordedSubtree]bool
}

// recordedSubtree identifies a subtree and form with a history.Certificate.
type recordedSubtree struct {
	hash               mtc.Hash
	isLandmarkRelative bool
}

func newCertificateChecker(config *Config) (*certificateChecker, error) {
	if config.LandmarkFraction > 0 && (config.Trust == "" || config.LogURL == "") {
		return nil, errors.New("--landmark-fraction needs --trust and --log-url")
	}
	if config.History != nil && config.Trust == "" {
		return nil, errors.New("--history needs --trust")
	}
	checker := &certificateChecker{recorded: map[recordedSubtree]bool{}}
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
		return wrapWrongResponse(order, checkContents(order, body))
	}
	result, err := verifyCertificate(g.checker.standalone, body)
	if err == nil {
		err = acmeclient.CheckCertificate(result.Certificate, order.names, order.publicKeyInfo)
	}
	if err != nil {
		g.recordRejection(body, false)
		return wrapWrongResponse(order, err)
	}
	order.issued = describeCertificate(order, result.Certificate)
	record := &order.record
	record.Step, record.Serial, record.LeafHash = history.StepDone, uint64(result.Serial), bytes.Clone(result.LeafHash[:16])
	if g.config.History != nil {
		record.Issuer = g.checker.formatIssuer(result)
		record.SubtreeStart, record.SubtreeEnd, record.Body = result.Subtree.Start, result.Subtree.End, computeBodyDigest(order, body)
	}
	g.recordCertificate(body, result)
	if g.config.SaveCertificate != nil {
		g.config.SaveCertificate(body)
	}
	return nil
}

// formatIssuer returns history.Order.Issuer.
func (c *certificateChecker) formatIssuer(result *verify.Result) string {
	if result.Issuer == c.standalone.Policy().CA().ID {
		return ""
	}
	return result.Issuer.String()
}

// computeBodyDigest returns the digest that a later download by a pooled client must have. The CA certificate follows
// the leaf only for some of the other clients.
func computeBodyDigest(order *plannedOrder, body []byte) history.Digest {
	const leafEnd = "-----END CERTIFICATE-----\n"
	if index := bytes.Index(body, []byte(leafEnd)); index >= 0 && clientProfiles[order.clientType].userAgent != acmeclient.UserAgent {
		body = body[:index+len(leafEnd)]
	}
	return history.ComputeDigest(body)
}

// recordCertificate records body if it is the first of its subtree and form.
func (g *Generator) recordCertificate(body []byte, result *verify.Result) {
	if writer := g.config.History; writer != nil && g.checker.recordSubtree(recordedSubtree{result.SubtreeHash, result.LandmarkRelative}) {
		writer.Write(history.Record{Certificate: &history.Certificate{Received: writer.Now(), PEM: body, LandmarkRelative: result.LandmarkRelative}})
	}
}

func (g *Generator) recordRejection(body []byte, isLandmarkRelative bool) {
	if writer := g.config.History; g.checker.rejectedCount.Add(1) <= maxRejectedRecords {
		writer.Write(history.Record{Certificate: &history.Certificate{Received: writer.Now(), Rejected: true, PEM: body, LandmarkRelative: isLandmarkRelative}})
	}
}

func wrapWrongResponse(order *plannedOrder, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: certificate of %s: %w", errWrongResponse, order.state.URL, err)
}

// verifyCertificate verifies the first PEM block of body.
func verifyCertificate(verifier *verify.Verifier, body []byte) (*verify.Result, error) {
	der, err := decodeCertificate(body)
	if err != nil {
		return nil, err
	}
	return verifier.Verify(der, verify.Options{Time: time.Now().Add(clockSkew)})
}

// decodeCertificate decodes the certificate with which body starts (RFC 8555, Section 9.1). It replaces
// pem.Decode, which takes more than twice as long for 14 KB.
func decodeCertificate(body []byte) ([]byte, error) {
	text, isCertificate := bytes.CutPrefix(body, []byte("-----BEGIN CERTIFICATE-----"))
	end := bytes.IndexByte(text, '-')
	if !isCertificate || end < 0 || !bytes.HasPrefix(text[end:], []byte("-----END CERTIFICATE-----")) {
		return nil, fmt.Errorf("response starts with %.40q, expected a complete PEM certificate", body)
	}
	return base64.StdEncoding.AppendDecode(nil, text[:end])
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

// recordSubtree reports whether subtree is new. Forgetting one only repeats a record.
func (c *certificateChecker) recordSubtree(subtree recordedSubtree) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.recorded[subtree] {
		return false
	}
	if len(c.recorded) >= maxRememberedSubtrees {
		clear(c.recorded)
	}
	c.recorded[subtree] = true
	return true
}
