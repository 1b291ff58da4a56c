package revocation

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/internal/sim/loggen"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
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
	publisher.addEntry(&sequencerapi.Revocation{Serial: first + 5, Reason: sequencerapi.ReasonKeyCompromise, NotAfter: notAfter, RevokedAt: testTime - 10})
	sets, _ := assignSets(events.Sets.Events, testTime, maxEntryCount)
	common := mtc.SerialRange{Start: first + 7, End: first + 9}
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
		if isCritical := hasCriticalRanges(crl); isCritical != (len(expectedRanges) > 1) {
			t.Errorf("partition %d, with the ranges %v: critical is %t", partition, expectedRanges, isCritical)
		}
		testutil.Must(verify.FindCRLScope(crl.Extensions))
		for _, entry := range crl.RevokedCertificateEntries {
			entries = append(entries, [2]int{int(entry.SerialNumber.Uint64() - first), entry.ReasonCode})
		}
		if ranges := testutil.Must(verify.FindRevokedRanges(crl)); !slices.Equal(entries, expectedEntries) || !slices.Equal(ranges, expectedRanges) {
			t.Errorf("partition %d has entries %v and ranges %v, expected %v and %v", partition, entries, ranges, expectedEntries, expectedRanges)
		}
	}
}

func hasCriticalRanges(crl *x509.RevocationList) bool {
	return slices.ContainsFunc(crl.Extensions, func(extension pkix.Extension) bool {
		return extension.Id.Equal(verify.OIDRevokedRanges) && extension.Critical
	})
}

func TestCRLsListRangesAsEntriesOrInACriticalExtension(t *testing.T) {
	const first, entryCount = 1 << 48, rangeChunkEntries + 10
	store := testutil.Must(logstore.Open(logstore.Options{Tiles: tilestore.Options{FS: vfs.Default, Directory: t.TempDir()}}))
	defer store.Close()
	log := testutil.Must(store.OpenLog(1))
	entries := testutil.Must(loggen.NewEntrySource("\x01", entryCount, time.Unix(testTime, 0))).Generate(new(loggen.EntryBuffer), 0, entryCount)
	testutil.RequireNoError(t, log.Tiles.Append(0, entries, tilestore.HashEntries(entries)))
	certificate, key := newCRLIssuer(mtc.SchemeEd25519Padded)
	publisher := NewCRLPublisher(&Config{Certificate: certificate, Key: key, PrefixURLs: []string{"http://ca.test"}})
	logged, beyond := []mtc.SerialRange{{Start: first + 1, End: first + entryCount}}, []mtc.SerialRange{{Start: first + entryCount, End: first + entryCount + 2}}
	for name, test := range map[string]struct {
		members                           rangeMembers
		maxEntryCount, expectedEntryCount int
		isCritical                        bool
	}{
		"within the limit":    {rangeMembers{logged: logged}, entryCount - 1, entryCount - 1, false},
		"beyond the limit":    {rangeMembers{logged: logged}, entryCount - 2, 0, true},
		"lost entries":        {rangeMembers{unknown: beyond}, 32, 32, false},
		"many lost entries":   {rangeMembers{unknown: beyond}, 31, 0, true},
		"unreadable entries":  {rangeMembers{logged: beyond}, 32, 0, true},
		"deleted revocations": {rangeMembers{hasDeletedRevocations: true}, 32, 0, true},
	} {
		var sets [sequencerapi.CRLPartitionCount]partitionSets
		test.members.logs = []*logstore.Log{log}
		if err := publisher.ranges.addEntries(&sets, &test.members, test.maxEntryCount); (err != nil) != (name == "unreadable entries") {
			t.Errorf("%s: error %v", name, err)
		}
		listedCount := 0
		for partition, der := range testutil.Must(publisher.signCRLs(state.CRLRecord{Number: 1, ThisUpdate: testTime}, logged, &sets, nil, new(logstore.EventIndex))) {
			crl := testutil.Must(x509.ParseRevocationList(der))
			if listedCount += len(crl.RevokedCertificateEntries); hasCriticalRanges(crl) != test.isCritical {
				t.Errorf("%s: partition %d: critical is not %t", name, partition, test.isCritical)
			}
		}
		if listedCount != test.expectedEntryCount {
			t.Errorf("%s: the CRLs have %d entries, expected %d", name, listedCount, test.expectedEntryCount)
		}
	}
}
