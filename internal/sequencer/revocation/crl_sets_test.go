package revocation

import (
	"crypto/x509"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

func TestCRLsListSetsAsEntriesAndThenAsRanges(t *testing.T) {
	const first, notAfter, maxEntryCount = 1 << 48, testTime + 1000, 5
	var events logstore.EventIndex
	addSet := func(notAfter int64, reason int, serials ...mtc.Serial) {
		block := sequencerapi.SplitIntoBlocks(slices.Values(serials))[0]
		events.Add(&sequencerapi.Event{RevokedSet: &sequencerapi.RevokedSet{Serials: block, NotAfter: notAfter, Reason: reason, RevokedAt: testTime - 10}})
	}
	addSet(testTime-crlRetentionSeconds-1, 4, first) // expired
	addSet(notAfter, 4, first+1, first+3, first+5)
	addSet(notAfter, 5, first+3, first+4)
	addSet(notAfter, 4, first+10, first+11, first+13)
	addSet(notAfter, 4, first+12, first+20)
	addSet(notAfter+3600, 4, first+30)

	certificate, key := newCRLIssuer(mtc.SchemeEd25519Padded)
	publisher := NewCRLPublisher(&Config{Certificate: certificate, Key: key, PrefixURLs: []string{"http://ca.test"}})
	publisher.addEntry(&sequencerapi.Revocation{Serial: first + 5, Reason: sequencerapi.ReasonKeyCompromise, NotAfter: notAfter}, testTime-10)
	sets, common := assignSets(events.Sets.Events, testTime, maxEntryCount), mtc.SerialRange{Start: first + 7, End: first + 9}
	crls := testutil.Must(publisher.signCRLs(state.CRLRecord{Number: 1, ThisUpdate: testTime}, []mtc.SerialRange{common}, &sets, nil, &events))

	for partition, der := range crls {
		var expectedEntries, entries [][2]int // offset and reason
		expectedRanges := []mtc.SerialRange{common}
		switch partition {
		case sequencerapi.SelectCRLPartition(time.Unix(notAfter, 0)):
			expectedEntries = [][2]int{{1, 4}, {3, 4}, {4, 5}, {5, sequencerapi.ReasonKeyCompromise}}
			expectedRanges = append(expectedRanges, mtc.SerialRange{Start: first + 10, End: first + 14}, mtc.SerialRange{Start: first + 20, End: first + 21})
		case sequencerapi.SelectCRLPartition(time.Unix(notAfter+3600, 0)):
			expectedRanges = append(expectedRanges, mtc.SerialRange{Start: first + 30, End: first + 31})
		}
		crl := testutil.Must(x509.ParseRevocationList(der))
		for _, entry := range crl.RevokedCertificateEntries {
			entries = append(entries, [2]int{int(entry.SerialNumber.Uint64() - first), entry.ReasonCode})
		}
		if ranges := testutil.Must(verify.FindRevokedRanges(crl)); !slices.Equal(entries, expectedEntries) || !slices.Equal(ranges, expectedRanges) {
			t.Errorf("partition %d has entries %v and ranges %v, expected %v and %v", partition, entries, ranges, expectedEntries, expectedRanges)
		}
	}
}
