package sequencer_test

import (
	"crypto"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/crypto/cryptobyte/asn1"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
)

// stallingKey delays one signature of a CRL after isArmed is set.
type stallingKey struct {
	crypto.Signer
	isArmed *atomic.Bool
}

func (k stallingKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if asn1.Tag(message[0]) == asn1.SEQUENCE && k.isArmed.Swap(false) {
		time.Sleep(sequencertest.Timeout / 9)
	}
	return k.Signer.Sign(random, message, options)
}

func TestStallDuringOneSetOfCRLsDoesNotPostponeTheNext(t *testing.T) {
	var isArmed atomic.Bool
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		config.Key = stallingKey{config.Key, &isArmed}
	}})
	for index, order := range shard.Issue(3) {
		isArmed.Store(index == 1)
		revoke(t, cluster, sequencerapi.RevokeRequest{Serial: order.Serial})
		if waitForCRLEntry(t, cluster, order); isArmed.Load() {
			t.Fatal("no signature was delayed")
		}
	}
}
