// Package inspect describes certificates, CRLs, log entries, checkpoints and fork evidence for people.
package inspect

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/monitor"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// Inspector describes objects. If Policy is not nil, it also checks each signature.
type Inspector struct {
	Policy *verify.Policy
}

// DescribeFile describes the objects in a file: PEM blocks, a DER certificate or CRL, a
// binary log entry, a checkpoint, or fork evidence.
func (i Inspector) DescribeFile(data []byte) ([]Item, error) {
	// An entry begins with the 16-bit length of its extensions, which are short. No text begins with a zero byte.
	if len(data) > 0 && data[0] == 0 {
		item, err := DescribeEntry(data)
		return []Item{item}, err
	}
	blocks, blocksErr := inputfile.DecodeBlocks(data, mtc.PEMTypeCertificate)
	if _, err := x509.ParseRevocationList(data); err == nil && blocksErr == nil {
		blocks[0].Type = verify.PEMTypeCRL
	}
	text, err := inputfile.DecodeText(data)
	if err != nil {
		return nil, err
	}
	text = bytes.TrimSpace(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")))
	switch {
	case bytes.HasPrefix(text, []byte("{")): // first, so that no appended block hides false evidence
		return i.describeEvidence(text)
	case blocksErr == nil:
		return i.describeBlocks(blocks)
	case bytes.Contains(text, []byte("\n— ")):
		checkpoint, err := mtc.ParseSignedCheckpoint(append(text, '\n'))
		if err != nil {
			return nil, err
		}
		return []Item{i.describeCheckpoint(checkpoint)}, nil
	}
	return nil, fmt.Errorf("not a log entry, checkpoint, fork evidence, CRL or certificate: %w", blocksErr)
}

func (i Inspector) describeBlocks(blocks []*pem.Block) ([]Item, error) {
	items := make([]Item, len(blocks))
	for blockIndex, block := range blocks {
		var err error
		switch block.Type {
		case mtc.PEMTypeCertificate:
			items[blockIndex], err = i.describeCertificate(block.Bytes)
		case verify.PEMTypeCRL:
			items[blockIndex], err = i.describeCRL(block.Bytes)
		case mtc.PEMTypeProperties:
			items[blockIndex], err = describeProperties(block.Bytes)
		default:
			items[blockIndex] = Item{{"Type", "other PEM block"}, {"Label", block.Type}}
		}
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", blockIndex+1, err)
		}
	}
	return items, nil
}

func (i Inspector) describeCheckpoint(checkpoint *mtc.SignedCheckpoint) Item {
	signatures := formatList(checkpoint.Signatures, func(signature mtc.NoteSignature) string {
		status := i.describeSignature(
			func(cosigner *mtc.Verifier) bool { return cosigner.MatchesKey(signature) },
			func(cosigner *mtc.Verifier) error { _, err := cosigner.VerifyCheckpoint(checkpoint); return err })
		return fmt.Sprintf("%s, key %08x, time %s, %s", signature.Name, signature.KeyID, formatTime(time.Unix(int64(signature.Timestamp()), 0)), status)
	})
	return Item{{"Type", "checkpoint"}, {"Origin", checkpoint.Origin}, {"Tree size", checkpoint.Size}, {"Root", checkpoint.Root.String()}, {"Signatures", signatures}}
}

func (i Inspector) describeEvidence(text []byte) ([]Item, error) {
	evidence, err := monitor.ParseEvidence(text)
	if err != nil {
		return nil, err
	}
	smaller, larger, err := evidence.ParseCheckpoints()
	if err != nil {
		return nil, err
	}
	result := "not checked"
	var equivocators []string
	if i.Policy != nil {
		if err := evidence.Verify(i.Policy.SelectByOrigin(smaller.Origin).CAVerifier()); err != nil {
			return nil, fmt.Errorf("the evidence proves no fork: %w", err)
		}
		result = "proves a fork"
		for _, cosigner := range i.listCosigners() {
			if evidence.Verify(cosigner) == nil {
				equivocators = append(equivocators, cosigner.ID().String())
			}
		}
	}
	summary := Item{{"Type", "fork evidence"}, {"Result", result}, {"Signed both", equivocators}, {"Prefix root", evidence.PrefixRoot.String()}}
	return []Item{summary, i.describeCheckpoint(smaller), i.describeCheckpoint(larger)}, nil
}

// describeSignature returns the status of one signature, whose cosigner isSigner selects.
func (i Inspector) describeSignature(isSigner func(*mtc.Verifier) bool, verifySignature func(*mtc.Verifier) error) string {
	if i.Policy == nil {
		return "not checked"
	}
	cosigners := i.listCosigners()
	switch index := slices.IndexFunc(cosigners, isSigner); {
	case index < 0:
		return "unknown cosigner"
	case verifySignature(cosigners[index]) != nil:
		return "invalid"
	default:
		return "valid"
	}
}

func (i Inspector) listCosigners() (cosigners []*mtc.Verifier) {
	for _, ca := range i.Policy.ListCAs() {
		cosigners = append(cosigners, ca.CAVerifier())
	}
	return append(cosigners, i.Policy.Mirrors()...)
}
