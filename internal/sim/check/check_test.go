package check

import (
	"bytes"
	"encoding/json/v2"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// expectOutcome fails unless exactly the expected promises have outcome.
func expectOutcome(t *testing.T, checkResults []Result, outcome Outcome, expected ...Promise) {
	t.Helper()
	for _, checkResult := range checkResults {
		if (checkResult.Outcome == outcome) != slices.Contains(expected, checkResult.Promise) {
			t.Errorf("%s is %q with %+v, expected %q for exactly %v", checkResult.Promise, checkResult.Outcome, checkResult.Finding, outcome, expected)
		}
	}
}

func TestCorrectRunPassesEveryCheck(t *testing.T) {
	for _, scheme := range []mtc.Scheme{mtc.SchemeMLDSA44, mtc.SchemeEd25519Padded} {
		checkResults := newFixture(t, scheme).runCheck()
		expectOutcome(t, checkResults, Failed)
		expectOutcome(t, checkResults, NotTested)
	}
}

func TestChecksWithoutCasesAreNotTested(t *testing.T) {
	checkResults := newFixture(t, mtc.SchemeEd25519Padded).checkPartitions(nil).Evaluate(false)
	expectOutcome(t, checkResults, Failed)
	expectOutcome(t, checkResults, Passed, NoFork, CopiesAgree, Landmarks)
}

// replaceDocument makes server respond to requests for paths with prefix by change of the correct body.
func replaceDocument(server *testlog.Server, prefix string, change func(body []byte) []byte) {
	server.SetFilter(func(path string, body []byte) []byte {
		if strings.HasPrefix(path, prefix) {
			return change(body)
		}
		return body
	})
}

func flipLastBit(body []byte) []byte {
	body[len(body)-1] ^= 1
	return body
}

func delayOrders(orders []*history.Order) {
	for _, order := range orders {
		order.Finished = 10_000_001
	}
}

type mutation struct {
	name     string
	expected []Promise // that fail; none for a change that keeps the run correct
	apply    func(f *fixture)
}

func listSignatureMutations() []mutation {
	return []mutation{
		{"rejected checkpoint of a fork", []Promise{NoFork}, func(f *fixture) { f.addCheckpointExchange(f.forkLog(), 150, 5150, 422) }},
		{"checkpoint beyond the final log", []Promise{NoFork}, func(f *fixture) {
			longer := f.log.Fork(logSize)
			longer.Append(mtc.NullEntry())
			f.addCheckpointExchange(longer, logSize+1, 6000, 0)
		}},
		{"checkpoint of a log that nobody serves", []Promise{NoFork}, func(f *fixture) {
			other := f.ca.NewLog(2)
			other.Append(mtc.NullEntry())
			f.addCheckpointExchange(other, 1, 6000, 200)
		}},
		{"mirror cosigns a fork", []Promise{NoFork}, func(f *fixture) { f.addUploadExchange(f.forkLog(), 250, 30*second) }},
		{"mirror signs a subtree of a fork", []Promise{NoFork}, func(f *fixture) { f.addSubtreeExchange(f.forkLog(), 200) }},
		{"subtree cosignature of another hash", []Promise{NoFork}, func(f *fixture) {
			forked := f.addSubtreeExchange(f.forkLog(), 200)
			forked.Request = f.exchanges[2].Mirror.Request
		}},
		{"seal timestamp decreases", []Promise{SealTimestamps}, func(f *fixture) { f.addCheckpointExchange(f.log, 250, 5199, 200) }},
		{"post-dated checkpoint", []Promise{Timestamps}, func(f *fixture) { f.addCheckpointExchange(f.log, 250, 6100, 200) }},
		{"post-dated cosignature", []Promise{Timestamps}, func(f *fixture) { f.addUploadExchange(f.log, 250, 130*second).Call = makeCall(30*second, 200, "") }},
		{"post-dated notBefore", []Promise{Timestamps}, func(f *fixture) { f.orders[3].Scheduled = -100 * second }},
		{"notBefore 2 hours before the order", []Promise{Timestamps}, func(f *fixture) { f.orders[3].Scheduled = 7200 * second }},
		{"mirror cosigns a smaller size", []Promise{MirrorOrder}, func(f *fixture) { f.addUploadExchange(f.log, 150, 30*second) }},
		{"concurrent cosignatures in either order", nil, func(f *fixture) { f.addUploadExchange(f.log, 150, 10*second+1) }},
		{"quorum of 2", []Promise{Certificates}, func(f *fixture) { f.clients[0].Certificate = f.buildCertificate(f.log, f.ca.SelectSigners(0, 1)) }},
		{"no signature of the CA", []Promise{Certificates}, func(f *fixture) { f.clients[0].Certificate = f.buildCertificate(f.log, f.ca.Mirrors) }},
		{"cosignature by another key", []Promise{Certificates}, func(f *fixture) {
			wrongKeySigner := testlog.NewCA(f.t, mtc.SchemeEd25519Padded).Mirrors[2]
			f.clients[0].Certificate = f.buildCertificate(f.log, append(f.ca.SelectSigners(0, 1), wrongKeySigner))
		}},
		{"certificate of a fork", []Promise{NoFork, Certificates}, func(f *fixture) {
			f.clients[0].Certificate = f.buildCertificate(f.forkLog(), f.ca.SelectSigners(0, 1, 2))
		}},
		{"subtree without a recorded certificate", []Promise{Certificates}, func(f *fixture) { f.orders[3].SubtreeEnd = 4 }},
		{"rejected certificate", []Promise{Certificates}, func(f *fixture) { f.orders[3].Step = history.StepVerify }},
		{"rejected certificate of a later read", []Promise{Certificates}, func(f *fixture) { f.clients[0].Certificate.Rejected = true }},
	}
}

func listLandmarkCertificateMutations() []mutation {
	return []mutation{
		{"landmark-relative certificate", nil, func(f *fixture) { f.addLandmarkCertificate(f.log, 256) }},
		{"landmark-relative certificate while a reader is behind", nil, func(f *fixture) {
			f.addLandmarkCertificate(f.log, 256)
			replaceDocument(f.readers[0], "/landmarks", func([]byte) []byte { return []byte("0\n0 0\n") })
		}},
		{"landmark-relative certificate of a fork", []Promise{NoFork, Certificates}, func(f *fixture) { f.addLandmarkCertificate(f.forkLog(), 256) }},
		{"landmark-relative proof in another subtree", []Promise{Certificates}, func(f *fixture) { f.addLandmarkCertificate(f.log, 128) }},
		{"landmark-relative form with cosignatures", []Promise{Certificates}, func(f *fixture) {
			f.addLandmarkCertificate(f.log, 256, f.ca.SelectSigners(0, 1, 2)...)
		}},
		{"landmark-relative certificate of a lost landmark", []Promise{Certificates}, func(f *fixture) {
			f.addLandmarkCertificate(f.log, 256)
			for _, reader := range f.readers {
				replaceDocument(reader, "/landmarks", func([]byte) []byte { return []byte("0\n0 0\n") })
			}
		}},
		{"rejected landmark-relative certificate", []Promise{Certificates}, func(f *fixture) { f.addLandmarkCertificate(f.log, 256).Rejected = true }},
		{"landmark-relative certificate in place of a quorum", []Promise{Certificates}, func(f *fixture) {
			f.addLandmarkCertificate(f.log, 256)
			f.orders[3].SubtreeEnd = 256
		}},
	}
}

func listLogMutations() []mutation {
	return []mutation{
		{"mirror serves a fork", []Promise{NoFork, CopiesAgree}, func(f *fixture) { f.publishOnMirror(4, f.forkLog(), 0) }},
		{"two mirrors are behind", []Promise{CopiesAgree}, func(f *fixture) {
			f.publishOnMirror(0, f.log, logSize-1)
			f.publishOnMirror(1, f.log, logSize-1)
		}},
		{"three mirrors lack a leaf", []Promise{CopiesAgree, Stored}, func(f *fixture) {
			f.publishOnMirror(0, f.log, logSize-1)
			replaceDocument(f.mirrors[1], "/tile/entries/000", flipLastBit)
			replaceDocument(f.mirrors[2], "/checkpoint", func([]byte) []byte { return nil })
		}},
		{"reader with a corrupt hash tile", []Promise{CopiesAgree}, func(f *fixture) { replaceDocument(f.readers[0], "/tile/0/000", flipLastBit) }},
		{"reader publishes without a quorum", []Promise{CopiesAgree}, func(f *fixture) {
			f.readers[1].Publish(f.log, testlog.View{Signers: f.ca.SelectSigners(0, 1)})
		}},
		{"landmark expires before its entries", []Promise{Landmarks}, func(f *fixture) {
			f.log = f.log.Fork(logSize - 1)
			f.orders = f.orders[:logSize-1]
			f.log.Append(mtc.NullEntry())
			f.log.AllocateLandmark(time.Unix(0, 0).Add(-time.Hour))
			f.clients[0].Certificate = f.buildCertificate(f.log, f.ca.SelectSigners(0, 1, 2))
			f.publishLog(f.log)
		}},
		{"readers disagree on a landmark", []Promise{Landmarks}, func(f *fixture) {
			replaceDocument(f.readers[1], "/landmarks", func(body []byte) []byte { return bytes.Replace(body, []byte("\n300 "), []byte("\n299 "), 1) })
		}},
		{"null entry", nil, func(f *fixture) { f.appendEntry(mtc.NullEntry()) }},
		{"second leaf", []Promise{OneLeaf}, func(f *fixture) { f.appendEntry(testutil.Must(f.log.Store.ReadEntries(9, 10))[0]) }},
		{"second leaf in the next log", []Promise{OneLeaf}, func(f *fixture) {
			next := f.ca.NewLog(2)
			next.Append(testutil.Must(f.log.Store.ReadEntries(9, 10))...)
			f.publishLog(next)
		}},
		{"leaf without an order", []Promise{OrderedLeaves}, func(f *fixture) { f.appendEntry(f.buildEntry("other.test", generatePublicKey())) }},
		{"leaf for unvalidated names", []Promise{OrderedLeaves, Validation}, func(f *fixture) { f.appendEntry(f.buildEntry("wrong.test", generatePublicKey())) }},
		{"leaf after a deactivation", []Promise{Deactivation}, func(f *fixture) {
			key := generatePublicKey()
			f.addAccountOperation(history.ActionFinalize, 30, 503, "").Key = history.ComputeDigest(key)
			f.appendEntry(f.buildEntry("probe.test", key))
		}},
		{"lost leaf", []Promise{Logged, OneLeaf, OrderedLeaves}, func(f *fixture) { f.orders[3].Key++ }},
		{"leaf at another index", []Promise{Logged}, func(f *fixture) { f.orders[3].Serial++ }},
		{"leaf with other contents", []Promise{Logged}, func(f *fixture) { f.orders[3].LeafHash[15] ^= 1 }},
		{"leaf with other names", []Promise{Logged}, func(f *fixture) { f.orders[3].Names++ }},
		{"leaf of an invalid order", []Promise{OneLeaf}, func(f *fixture) { f.orders[3].Step, f.orders[3].Invalid = history.StepFinalize, true }},
		{"leaf of an order that timed out", nil, func(f *fixture) { f.orders[3].Step = history.StepFinalize }},
	}
}

func listClientMutations() []mutation {
	return []mutation{
		{"issuance during an outage", []Promise{Outage}, func(f *fixture) { f.orders[3].Scheduled = outageStart }},
		{"issuance during an unrecorded outage", []Promise{Outage}, func(f *fixture) { f.config.Outages = []Interval{{10 * second, 20 * second}} }},
		{"issuance with 2 mirrors down", nil, func(f *fixture) { f.orders[3].Scheduled = outageStart - 5*second }},
		{"issuance during a partition", []Promise{Outage}, func(f *fixture) { f.orders[3].Scheduled, f.faults[0].Fault.Kind = outageStart, "partition" }},
		{"issuance on the mirrors' side of a partition", nil, func(f *fixture) {
			f.orders[3].Scheduled, f.faults[0].Fault.Kind = outageStart, "partition"
			f.faults[0].Fault.Nodes = append(f.faults[0].Fault.Nodes, "sequencer-1", "sequencer-2")
		}},
		{"issuance as the outage ends", nil, func(f *fixture) { f.orders[3].Scheduled = outageEnd - second/4 }},
		{"wrong response is accepted", []Promise{Validation}, func(f *fixture) { f.failedOrder.Invalid = false }},
		{"wrong response is accepted later", []Promise{Validation}, func(f *fixture) {
			f.failedOrder.Invalid, f.failedOrder.Status = false, 0
			f.addOrderRead(f.failedOrder, 200, "ready")
		}},
		{"lost account", []Promise{DurableAccount}, func(f *fixture) { f.addAccountOperation(history.ActionRead, 16, 400, "accountDoesNotExist") }},
		{"lost account of an order", []Promise{DurableAccount}, func(f *fixture) { f.delayedOrder.Problem = "accountDoesNotExist" }},
		{"account is created twice", []Promise{DurableAccount}, func(f *fixture) { f.addAccountOperation(history.ActionRegister, 16, 200, "").Created = true }},
		{"deactivation without a request", []Promise{DurableAccount}, func(f *fixture) { f.clients = slices.Delete(f.clients, 3, 4) }},
		{"stale answer", []Promise{Deactivation}, func(f *fixture) { f.addAccountOperation(history.ActionReadOrder, 22, 200, "") }},
		{"stale answer after a lost response", []Promise{Deactivation}, func(f *fixture) {
			*f.clients[3].Account = history.AccountOperation{Account: probeAccount, Action: history.ActionDeactivate}
			f.addAccountOperation(history.ActionNewOrder, 27, 200, "")
		}},
		{"answer during a deactivation", nil, func(f *fixture) { f.addAccountOperation(history.ActionReadOrder, 20, 200, "") }},
		{"lost order", []Promise{DurableOrder}, func(f *fixture) { f.addOrderRead(f.delayedOrder, 404, "") }},
		{"order lost while in progress", []Promise{DurableOrder}, func(f *fixture) { f.delayedOrder.Status = 404 }},
		{"unanswered read", nil, func(f *fixture) { f.addOrderRead(f.orders[3], 503, "") }},
		{"valid order is processing again", []Promise{DurableOrder}, func(f *fixture) { f.addOrderRead(f.orders[3], 200, "processing") }},
		{"valid order becomes invalid", []Promise{DurableOrder}, func(f *fixture) { f.addOrderRead(f.orders[3], 200, "invalid") }},
		{"ready order is pending again", []Promise{DurableOrder}, func(f *fixture) {
			f.addOrderRead(f.delayedOrder, 200, "ready")
			f.addOrderRead(f.delayedOrder, 200, "pending")
		}},
		{"overlapping reads in either order", nil, func(f *fixture) {
			call := f.addOrderRead(f.delayedOrder, 200, "ready").Call
			f.addOrderRead(f.delayedOrder, 200, "pending").Call = call
		}},
		{"certificate bytes change", []Promise{StableDownload}, func(f *fixture) { f.addOrderRead(f.orders[3], 200, "valid").Body++ }},
		{"nonce accepted twice", []Promise{Nonces}, func(f *fixture) { f.addNonceProbe(200, 400, 200) }},
		{"1% of orders are late", nil, func(f *fixture) { delayOrders(f.orders[:3]) }},
		{"more orders are late or dropped", []Promise{Latency}, func(f *fixture) {
			delayOrders(f.orders[:3])
			f.orders = append(f.orders, &history.Order{})
		}},
		{"orders are late while degraded", nil, func(f *fixture) {
			delayOrders(f.orders[:20])
			f.config.Degraded = []Interval{{5 * second, 10 * second}}
		}},
	}
}

func TestEachMutationFailsItsCheck(t *testing.T) {
	mutations := slices.Concat(listSignatureMutations(), listLandmarkCertificateMutations(), listLogMutations(), listClientMutations())
	for _, definition := range listDefinitions() {
		if !slices.ContainsFunc(mutations, func(m mutation) bool { return slices.Contains(m.expected, definition.promise) }) {
			t.Errorf("no mutation violates %s", definition.promise)
		}
	}
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			f := newFixture(t, mtc.SchemeEd25519Padded)
			m.apply(f)
			checkResults := f.runCheck()
			expectOutcome(t, checkResults, Failed, m.expected...)
			if err := JoinFailures(checkResults); (err != nil) != (len(m.expected) > 0) {
				t.Errorf("JoinFailures returned %v", err)
			}
		})
	}
}

// checkOnMachines splits the orders over machineCount machines, of which each reads one copy, and merges their JSON.
func (f *fixture) checkOnMachines(machineCount int) (merged *Summary) {
	partitions := make([][]history.Record, machineCount)
	for index, order := range f.orders {
		partitions[index%machineCount] = append(partitions[index%machineCount], history.Record{Order: order})
	}
	for index, records := range partitions {
		f.config.Copy = new(uint(index))
		summary := f.checkPartitions(map[string][]history.Record{fmt.Sprint("clients-", index): append(records, f.clients[0]), history.FaultPartition: f.faults})
		summary = testutil.Must(ParseSummary(testutil.Must(json.Marshal(summary))))
		if index == 0 {
			merged = summary
		} else {
			f.checkError(merged.Merge(summary))
		}
	}
	return merged
}

func TestMergedSummaries(t *testing.T) {
	f := newFixture(t, mtc.SchemeEd25519Padded)
	expectOutcome(t, f.checkOnMachines(5).Evaluate(true), Passed, NoFork, Timestamps, CopiesAgree, Certificates, Logged, Stored, OneLeaf, OrderedLeaves, Landmarks, DurableAccount, Latency)
	// Four machines read only two mirrors.
	merged := f.checkOnMachines(4)
	expectOutcome(t, merged.Evaluate(false), Passed, NoFork, Timestamps, CopiesAgree, Certificates, Logged, OneLeaf, Landmarks, DurableAccount, Latency)
	if err := merged.Merge(f.checkOnMachines(1)); err == nil || !strings.Contains(err.Error(), "clients-0") {
		t.Errorf("merging a partition twice returned %v", err)
	}

	f.appendEntry(testutil.Must(f.log.Store.ReadEntries(9, 10))[0])
	replaceDocument(f.mirrors[4], "/tile/entries/000", flipLastBit)
	expectOutcome(t, f.checkOnMachines(7).Evaluate(true), Failed, OneLeaf, CopiesAgree)
	if err := merged.Merge(f.checkPartitions(nil)); err == nil || !strings.Contains(err.Error(), "different sizes") {
		t.Errorf("merging the summary of a larger log returned %v", err)
	}
}

func TestStartIndexSkipsEarlierEntries(t *testing.T) {
	f := newFixture(t, mtc.SchemeEd25519Padded)
	f.config.StartIndex, f.orders = 3, f.orders[3:]
	expectOutcome(t, f.runCheck(), Failed)
}

func TestEachEntryOfSeveralRangesIsVisitedOnce(t *testing.T) {
	f := newFixture(t, mtc.SchemeEd25519Padded)
	f.log.Append(slices.Repeat([][]byte{f.buildEntry("other.test", generatePublicKey())}, rangeSize)...)
	f.publishLog(f.log)
	f.config.StartIndex, f.config.Copy = 3, new(uint(0))
	if count, expected := f.checkPartitions(nil).Logs[1].LeafCount, int64(logSize+rangeSize-3); count != expected {
		t.Errorf("LeafCount is %d, expected %d", count, expected)
	}
}

func TestUnusableInputIsAnError(t *testing.T) {
	f := newFixture(t, mtc.SchemeEd25519Padded)
	truncated := t.TempDir()
	f.checkError(os.WriteFile(filepath.Join(truncated, "clients-0.history"), []byte("mtca-history 1\n\x20\x01"), 0o644))
	for expected, change := range map[string]func(*Config){
		"has no file":    func(c *Config) { c.History = t.TempDir() },
		"unexpected EOF": func(c *Config) { c.History = truncated },
		"--trust":        func(c *Config) { c.Trust = "" },
		"--reader":       func(c *Config) { c.Readers = nil },
		"no reader or mirror": func(c *Config) {
			c.Readers, c.Mirrors = []string{f.ca.NewServer().URL}, map[string]string{"m": f.ca.NewServer().URL}
		},
	} {
		config := f.config
		change(&config)
		if _, err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestImportsNoCodeOfTheServer(t *testing.T) {
	const module = "heliotrope.example/mtca/"
	output := testutil.Must(exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output())
	imported := slices.DeleteFunc(strings.Fields(string(output)), func(path string) bool { return !strings.HasPrefix(path, module) })
	if expected := []string{module + "internal/sim/history", module + "internal/sim/check"}; !slices.Equal(imported, expected) {
		t.Errorf("the checker consists of %v, expected %v", imported, expected)
	}
}

func FuzzParsers(f *testing.F) {
	ca := testlog.NewCA(f, mtc.SchemeEd25519Padded)
	log := ca.NewLog(1)
	log.Grow(3, "test", time.Now())
	for _, seed := range [][]byte{
		ca.NewEntry("a.test", time.Now()), log.BuildStandalone(1), testutil.Must(json.Marshal(ca.Trust)), []byte("1\n5 9\n0 0\n"),
		[]byte(`{"version":1,"quorum":3,"logs":{"1":{"mirror_sizes":{}}}}`), []byte("2027-01-08T12:00:00Z/2027-01-08T12:10:00Z"),
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := parseEntry(data); err == nil {
			_, _, _ = parsed.parseValidity()
			parsed.computeNamesDigest()
		}
		if summary, err := ParseSummary(data); err == nil {
			_ = summary.Merge(testutil.Must(ParseSummary(data)))
			summary.Evaluate(true)
		}
		if landmarks, _ := parseLandmarks(string(data)); !slices.IsSortedFunc(landmarks, func(a, b landmark) int { return int(a.number - b.number) }) {
			t.Errorf("landmarks are %v", landmarks)
		}
		_, _ = parseCertificate(data)
		_, _ = parseKeySet(data)
		_ = new(Interval).UnmarshalText(data)
	})
}
