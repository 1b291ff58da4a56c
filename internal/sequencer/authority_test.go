package sequencer_test

import (
	"crypto"
	"errors"
	"io"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// crlRefusingKey is a key in a token that works, but for which a CRL is too large.
type crlRefusingKey struct{ crypto.Signer }

func (k crlRefusingKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if message[0] == 0x30 { // a DER SEQUENCE
		return nil, errors.New("CKR_DATA_LEN_RANGE")
	}
	return k.Signer.Sign(random, message, options)
}

func TestRefusedCRLOfOneCADelaysNoOther(t *testing.T) {
	key := testutil.Must(mtc.GenerateKey(mtc.SchemeEd25519Padded))
	certificate := testutil.Must(mtc.CreateCACertificate(mtc.CA{
		ID: testutil.Must(mtc.ParseTrustAnchorID("32473.3")), PublicKey: key.Public(), NotBefore: time.Now(), NotAfter: time.Now().AddDate(1, 0, 0),
	}))
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		config.CAs = testutil.Must(sequencerapi.ParseCAList(config.CAs[0].Certificate, certificate))
		config.Keys = append(config.Keys, crlRefusingKey{key})
	}})
	order := shard.Issue(1)[0]
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: order.Serial, Reason: 4})
	waitForCRLEntry(t, cluster, order)
}
