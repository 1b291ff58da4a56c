package e2e

import (
	"bytes"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/chaos"
	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/internal/sim/populate"
	"heliotrope.example/mtca/internal/sim/testkey"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// stateDescriber turns stored records into text that is the same for any two clusters which have served the same requests.
// It knows no record type, so a field or table that only one of them writes makes a difference.
type stateDescriber struct {
	// labels names the IDs and keys that must be the same in both clusters. Other bytes count by their length.
	labels map[string]string
	start  time.Time
}

func (d *stateDescriber) addLabel(value []byte, kind string, number uint32) {
	d.labels[string(value)] = fmt.Sprint(kind, "-", number)
}

var (
	namePattern = regexp.MustCompile(`(www[0-9]\.)?[a-z2-7]{24}\.test`)
	// variablePattern matches a quoted dns-01 digest, and the ID of whichever mirror has cosigned.
	variablePattern = regexp.MustCompile(`^"([A-Za-z0-9_-]{43}|\\x81\\xfdY\\x02\\x0[1-5])"$`)
)

// describeValue takes the result of msgp.ReadIntfBytes.
func (d *stateDescriber) describeValue(value any) string {
	switch value := value.(type) {
	case []any:
		var fields []string
		for _, field := range value {
			fields = append(fields, d.describeValue(field))
		}
		return "[" + strings.Join(fields, " ") + "]"
	case []byte:
		return d.describeBytes(value)
	case string:
		return variablePattern.ReplaceAllString(strconv.Quote(value), "variable")
	case int64:
		for _, instant := range []time.Time{time.Unix(value, 0), time.Unix(0, value)} {
			if offset := instant.Sub(d.start); offset.Abs() < 365*24*time.Hour {
				return fmt.Sprint("start+", offset.Round(20*time.Minute))
			}
		}
	case uint64:
		if value >= 1<<16 && value < 1<<32 {
			return "random"
		}
	}
	return fmt.Sprint(value)
}

func (d *stateDescriber) describeBytes(value []byte) string {
	if label, found := d.labels[string(value)]; found {
		return label
	}
	if entry, err := mtc.ParseEntry(value); err == nil {
		return fmt.Sprintf("entry(%x %s %s %q)", entry.PublicKeyAlgorithm,
			d.describeValue(entry.NotBefore.Unix()), d.describeValue(entry.NotAfter.Unix()), namePattern.FindAll(entry.Extensions, -1))
	}
	if len(value) > mtc.HashSize { // Shorter random bytes could be valid MessagePack by chance.
		return d.describeRecord(value)
	}
	return fmt.Sprint(len(value), " bytes")
}

func (d *stateDescriber) describeRecord(value []byte) string {
	if record, rest, err := msgp.ReadIntfBytes(value); err == nil && len(rest) == 0 && msgp.NextType(value) == msgp.ArrayType {
		return d.describeValue(record)
	}
	return fmt.Sprint(len(value), " bytes")
}

// volatilePrefixes lists by role the keys whose numbers depend on elections, or on how often a node has started.
var volatilePrefixes = map[string]string{"shard": "m", "sequencer": "AS"}

var numberPattern = regexp.MustCompile(`\brandom\b|start\+\S+|\b[0-9]+\b`)

// describeReplica counts the records in the state database of a stopped replica by their description.
func (d *stateDescriber) describeReplica(t *testing.T, node devcluster.Node, counts map[string]int) {
	testutil.RequireNoError(t, raftgroup.CheckDirectory(vfs.Default, filepath.Join(node.DataDirectory, "raft"), func(state pebble.Reader, _ bool) error {
		iterator := testutil.Must(state.NewIter(&pebble.IterOptions{LowerBound: []byte{0x20}}))
		for iterator.First(); iterator.Valid(); iterator.Next() {
			key, value := iterator.Key(), d.describeRecord(iterator.Value())
			if node.Role == "shard" && key[0] == 'n' { // The counters of a population's rate limits have expired and are deleted.
				continue
			}
			if node.Role == "shard" && (key[0] == 'E' || key[0] == 'H') {
				d.describeAuditPage(t, iterator.Value(), counts)
				continue
			}
			if strings.IndexByte(volatilePrefixes[string(node.Role)], key[0]) >= 0 {
				value = numberPattern.ReplaceAllString(value, "number")
			}
			var labels []string
			for known, label := range d.labels {
				if bytes.Contains(key, []byte(known)) {
					labels = append(labels, label)
				}
			}
			slices.Sort(labels)
			counts[fmt.Sprintf("%s: key %c of %d bytes with %v: %s", node.Role, key[0], len(key), labels, value)]++
		}
		return iterator.Close()
	}))
}

// describeAuditPage counts each record by itself, because pages follow the Raft entries. It omits the records that
// running nodes cause without any request, because the generator starts none.
func (d *stateDescriber) describeAuditPage(t *testing.T, page []byte, counts map[string]int) {
	testutil.RequireNoError(t, audit.VisitRecords(page, func(record *audit.Record, encoded []byte) {
		if record.Kind != audit.KindNodeStarted && record.Kind != audit.KindNodeStopped && record.Kind != audit.KindCRLsSigned {
			counts["shard: audit record "+d.describeRecord(encoded)]++
		}
	}))
}

func (d *stateDescriber) describeLog(t *testing.T, node devcluster.Node, counts map[string]int) {
	store := testutil.Must(logstore.Open(logstore.Options{Tiles: tilestore.Options{FS: vfs.Default, Directory: filepath.Join(node.DataDirectory, "logs")}}))
	defer store.Close()
	log := store.GetLog(1)
	for index, entry := range testutil.Must(log.Tiles.ReadEntries(0, log.Tiles.Size())) {
		record := testutil.Must(log.Batches.Read(uint64(index)))
		counts[fmt.Sprintf("%s: index %d: %s in %s", node.Role, index, d.describeBytes(entry), d.describeRecord(rpc.Encode(record)))]++
	}
}

// describeCluster stops a cluster and reads its disks. Of each group it reads the last leader, which has applied every command.
func (d *stateDescriber) describeCluster(t *testing.T, cluster *testcluster.Cluster) map[string]int {
	shard, sequencer := cluster.GetNode(cluster.WaitForLeader("shard-1")), cluster.GetNode(cluster.WaitForLeader("sequencer"))
	cluster.StopNodes(cluster.ListNames()...)
	counts := map[string]int{}
	d.describeReplica(t, shard, counts)
	d.describeReplica(t, sequencer, counts)
	d.describeLog(t, sequencer, counts)
	d.describeLog(t, cluster.GetNode("reader-1"), counts)
	// Both clusters have further landmarks if the test runs at the end of an interval.
	// The sequencer has the position of a shard if that shard's archive was suspended for a moment.
	maps.DeleteFunc(counts, func(record string, _ int) bool {
		return strings.HasPrefix(record, "sequencer: key A of 4 bytes") || strings.HasPrefix(record, "sequencer: key E") && !strings.Contains(record, "[[1 1 1 ")
	})
	return counts
}

// issueSites obtains the certificates of population through ACME, one in each round.
func issueSites(t *testing.T, cluster *testcluster.Cluster, population *load.Population, issued, populated *stateDescriber) {
	keys, subscribers := testkey.NewFactory(), map[uint32]*testcluster.Subscriber{}
	// One listener serves all names: a process that a parallel test forks keeps a closed listener's port until its exec.
	webroot := acmeclient.WebrootSolver{Directory: t.TempDir()}
	server := &http.Server{Handler: http.FileServer(http.Dir(webroot.Directory)), ReadTimeout: time.Minute}
	listener := testutil.Must(net.Listen("tcp", fmt.Sprint("127.0.0.1:", cluster.HTTP01Port)))
	go server.Serve(listener) //nolint:errcheck // A failure shows as a failed challenge.
	defer server.Close()
	var certificates []*testcluster.Certificate
	for index := range population.Size {
		site := population.DescribeSite(index)
		account, identifiers := testutil.Must(population.DeriveAccount(keys, site.Account)), site.ListIdentifiers()
		if subscribers[site.Account] == nil {
			subscribers[site.Account] = cluster.RegisterSubscriber(t, account.Key, cluster.NewHTTPClient(t))
		}
		s := subscribers[site.Account]
		solver := s.Solver
		if !site.UsesDNS01 {
			solver = webroot
		}
		order := testutil.Must(s.Client.CreateOrder(t.Context(), s.Account, acme.OrderRequest{Identifiers: identifiers}))
		testutil.RequireNoError(t, s.Client.Authorize(t.Context(), s.Account, order, solver))
		var names []string
		for _, identifier := range identifiers {
			names = append(names, identifier.Value)
		}
		csr, _, err := testkey.CreateCSR(testutil.Must(keys.GenerateKey(site.KeyType)), names)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, s.Client.Finalize(t.Context(), s.Account, order, csr))
		download := testutil.Must(s.Client.DownloadCertificate(t.Context(), s.Account, order.Certificate, acme.MediaTypeChain))
		certificates = append(certificates, &testcluster.Certificate{Result: testutil.Must(testcluster.VerifyPEM(cluster.NewVerifier(t), download.PEM, names...))})

		accountID, _ := shardapi.ParseAccountID(path.Base(s.Account.URL))
		orderID, _ := shardapi.ParseOrderID(path.Base(order.URL))
		derivedOrderID := population.DeriveOrderID(&site, account.ID, identifiers[0])
		for describer, ids := range map[*stateDescriber][2][]byte{issued: {accountID[:], orderID[:]}, populated: {account.ID[:], derivedOrderID[:]}} {
			describer.addLabel(ids[0], "account", site.Account)
			describer.addLabel(ids[1], "order", index)
			describer.addLabel(account.Thumbprint[:], "thumbprint", site.Account)
			describer.addLabel(testutil.Must(testkey.MarshalPublicKey(account.Key)), "key", site.Account)
		}
	}
	cluster.WaitUntilLogged(certificates)
}

// The two clusters run one after the other, because evidence and entries contain port numbers.
func TestPopulationEqualsRealIssuance(t *testing.T) {
	t.Parallel()
	workload := load.NewStormMix()
	workload.Accounts, workload.DNS01Fraction = 1, 0.4
	for mix, text := range map[interface{ UnmarshalText([]byte) error }]string{
		&workload.Clients: "http1=3,certbot,lego,acme.sh", &workload.CertificateKeys: "p256,rsa2048,p384,mldsa44", &workload.NameCounts: "1,2,10",
	} {
		testutil.RequireNoError(t, mix.UnmarshalText([]byte(text)))
	}
	population, start := load.NewPopulation(workload), time.Now()
	population.Size, population.RoundSize, population.ShardCount, population.Start, population.End = 16, 1, 1, start, start
	issued, populated := &stateDescriber{map[string]string{}, start}, &stateDescriber{map[string]string{}, start}

	cluster := testcluster.Start(t, "--shards=1", "--landmark-interval=1h")
	issueSites(t, cluster, population, issued, populated)
	expected := issued.describeCluster(t, cluster)

	cluster.Child.Stop()
	cluster.Directory = t.TempDir()
	job := &populate.Job{Population: population, Endpoints: testutil.Must(devcluster.Provision(devcluster.Options{
		Directory: cluster.Directory, BasePort: cluster.BasePort, ShardCount: 1, HTTP01Port: cluster.HTTP01Port, LandmarkInterval: time.Hour,
	}))}
	job.Groups = populate.ListGroups(job.Endpoints)
	testutil.RequireNoError(t, job.Run(t.Context()))
	cluster.Restart()
	actual := populated.describeCluster(t, cluster)

	if len(expected) < 10*int(population.Size) {
		t.Errorf("real issuance left only %d distinct records", len(expected))
	}
	all := maps.Clone(expected)
	maps.Copy(all, actual)
	for _, record := range slices.Sorted(maps.Keys(all)) {
		if actual[record] != expected[record] {
			t.Errorf("%d in the population, %d after real issuance: %s", actual[record], expected[record], record)
		}
	}
}

// createPopulation runs mtca-sim populate, and returns its directory.
func createPopulation(t *testing.T, size int, flags ...string) string {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "population")
	command := exec.Command(testcluster.BuildProgram(t, "mtca-sim"), append([]string{
		"populate", "--out", directory, fmt.Sprint("--size=", size), "--program", testcluster.BuildProgram(t, "mtca"), fmt.Sprint("--base-port=", testutil.ReservePorts(t)),
	}, flags...)...)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	return directory
}

// Each run has its own copy of the cluster, so the second one renews the same certificates again.
func TestPopulationIsRenewed(t *testing.T) {
	t.Parallel()
	population := createPopulation(t, 1000, "--shards=3")
	flags := []string{"--population", population, "--storm-mix", "--renewal-fraction=1", "--hang-fraction=0", "--order-timeout=90s"}
	var report load.Report
	runSimulator(t, &report, append([]string{"load", "--dev", "--duration=3s", "--retry", "--observer=127.0.0.2"}, flags...)...)
	if issuedCount := report.Orders.Outcomes[load.OutcomeIssued]; report.Orders.CountMisses()+report.RenewalInfo.CountMisses() > 0 ||
		report.Renewals != issuedCount || report.ReusedAuthorizations > 0 {
		t.Errorf("%d renewals, %d with reused authorizations; outcomes %v, of renewal information %v; first errors: %q",
			report.Renewals, report.ReusedAuthorizations, report.Orders.Outcomes, report.RenewalInfo.Outcomes, report.Examples)
	}
	var result chaos.Result
	script := filepath.Join(t.TempDir(), "script.txt")
	testutil.RequireNoError(t, os.WriteFile(script, []byte("sleep 2s\n"), 0o644))
	if runSimulator(t, &result, append([]string{"chaos", "--script", script, "--correctness-only"}, flags...)...); result.Load.Renewals == 0 {
		t.Error("the run with a history check had no renewal")
	}
}

// The command verifies each response, so it also shows that the batch records and landmarks of a population are valid.
func TestEndpointsOfAPopulationRespond(t *testing.T) {
	t.Parallel()
	output := runProgram(t, "", testcluster.BuildProgram(t, "mtca-sim"), "endpoints", "--dev", "--population", createPopulation(t, 500), "--samples=10",
		"--renewal-info-samples=100", "--program", testcluster.BuildProgram(t, "mtca"), fmt.Sprint("--base-port=", testutil.ReservePorts(t)))
	for _, expected := range []string{"10 standalone and 10 landmark-relative", "renewal information +100 ", "evidence +10 ", "orders list of a provider +10 ", "revocation +10 "} {
		if !regexp.MustCompile(expected).MatchString(output) {
			t.Errorf("the report does not match %q:\n%s", expected, output)
		}
	}
}
