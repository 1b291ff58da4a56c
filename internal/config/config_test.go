package config

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

const examplePath = "../../deploy/cluster.toml"

func readExample(t testing.TB) string {
	t.Helper()
	text, err := os.ReadFile(examplePath)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func parseCluster(text string) (*Cluster, error) {
	cluster := NewCluster()
	return cluster, parseDocument([]byte(text), cluster)
}

func loadExample(t *testing.T) *Cluster {
	t.Helper()
	cluster, err := LoadCluster(examplePath)
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

func checkErrorMentions(t *testing.T, err error, fragments ...string) {
	t.Helper()
	for _, fragment := range fragments {
		if err == nil || !strings.Contains(err.Error(), fragment) {
			t.Errorf("the error is %v, expected it to contain %q", err, fragment)
		}
	}
}

func TestCAForPublicNamesCannotRelaxValidation(t *testing.T) {
	relaxed := "development = true\n" + strings.Replace(readExample(t), "[validation]", "[validation]\nhttp01_port = 8080\ntls_port = 8443\nallowed_ranges = ['10.0.0.0/8']", 1)
	if _, err := parseCluster(relaxed); err != nil {
		t.Errorf("with allowed_suffixes: %v", err)
	}
	_, err := parseCluster(strings.Replace(relaxed, `allowed_suffixes = ["example.com"]`, `blocked_keys_file = "keys.txt"`, 1))
	checkErrorMentions(t, err, "development = true", "validation.http01_port = 8080", "validation.tls_port = 8443", "validation.allowed_ranges")
}

func TestInvalidClusterNamesKeyAndValue(t *testing.T) {
	for _, test := range []struct{ old, new, expected string }{
		{`caa_identity`, `caa_identiy`, "line 10: unknown key acme.caa_identiy"},
		{`[log]`, `[logs]`, "unknown key logs"},
		{`id = "32473.1"`, `id = "32473.x"`, "32473.x"},
		{`id = "32473.1"`, ``, `ca.id = ""`},
		{`id = "32473.1"`, `id = "32473.1` + strings.Repeat(".1", 20) + `"`, "leaves room for landmark IDs"},
		{`32473.2.5`, `32473.1.0.1`, `mirrors[5].id = "32473.1.0.1": expected an ID outside the arc`},
		{`[ca]`, "version = 2\n[ca]", "version = 2: expected 1"},
		{`[ca]`, "[ca]\nmirror_quorum = 2", "ca.mirror_quorum = 2: expected more than half"},
		{`[ca]`, "[ca]\nmirror_quorum = 6", "ca.mirror_quorum = 6"},
		{`[ca]`, "[ca]\nmirror_quorum = \"3\"", `mirror_quorum = "3"`},
		{`[ca]`, "[ca]\naccount_shard_count = 2", "ca.account_shard_count = 2: expected 0 to 1"},
		{`[ca]`, "[ca]\nsignature_scheme = \"rsa\"", `ca.signature_scheme = "rsa"`},
		{`https://acme`, `http://acme`, `acme.url = "http://acme.example.com": expected an https URL`},
		{`log.example.com`, `log.example.com/`, `log.url = "http://log.example.com/"`},
		{`[sequencer]`, "[sequencer]\nlandmark_interval = \"10ms\"", `sequencer.landmark_interval = "10ms"`},
		{`[sequencer]`, "[sequencer]\nlandmark_interval = 3600", `"3600" is not a duration`},
		{`{ address = "node3.ca.example.com:7400" },`, ``, "number of sequencer.replicas = 4: expected 3 or 5"},
		{`node2.ca.example.com:7410`, `node2.ca.example.com`, `shards[1].replicas[2].address = "node2.ca.example.com"`},
		{`node2.ca.example.com:7410`, `NODE1.ca.example.com:7400`, "sequencer-1 has the same address"},
		{`[[shards]]`, "[[shards]]\nstandby = true", "shards[1].standby = true"},
		{`32473.2.5`, `32473.2.4`, `mirrors[5].id = "32473.2.4"`},
		{`mirror5.example.net`, `mirror4.example.net`, `mirrors[5].url`},
		{`public_listen = ":80"`, ``, "mirrors[1]: expected public_key"},
		{`public_listen = ":80"`, `public_key = "AAAA"`, `mirrors[1].public_key = "AAAA"`},
	} {
		t.Run(test.expected, func(t *testing.T) {
			_, err := parseCluster(strings.Replace(readExample(t), test.old, test.new, 1))
			checkErrorMentions(t, err, test.expected)
		})
	}
}

func TestAllProblemsAreReportedTogether(t *testing.T) {
	replacer := strings.NewReplacer("resolvers", "resolver", "https://", "ftp://", "[ca]", "[ca]\nquorum = 3")
	_, err := parseCluster(replacer.Replace(readExample(t)))
	checkErrorMentions(t, err, "4 problems", "unknown key ca.quorum", "unknown key validation.resolver", "acme.url", "validation.resolvers")
}

func TestSavedFormsAreEquivalent(t *testing.T) {
	text := readExample(t)
	for name, variant := range map[string]string{
		"CRLF": strings.ReplaceAll(text, "\n", "\r\n"), "byte order mark": "\uFEFF" + text, "no final newline": strings.TrimSpace(text),
	} {
		if cluster, err := parseCluster(variant); err != nil || !reflect.DeepEqual(cluster, loadExample(t)) {
			t.Errorf("%s: parsed %+v with the error %v, expected the example", name, cluster, err)
		}
	}
}

func TestMembersAreNamedByPosition(t *testing.T) {
	cluster := loadExample(t)
	cluster.Mirrors[1].PublicListen = ""
	var names []string
	for _, member := range cluster.ListMembers() {
		names = append(names, member.Name)
	}
	expected := "sequencer-1 sequencer-2 sequencer-3 sequencer-4 sequencer-5 shard-1-1 shard-1-2 shard-1-3 shard-1-4 shard-1-5 " +
		"frontend-1 frontend-2 reader-1 reader-2 mirror-1 mirror-3 mirror-4 mirror-5 wal-archive-1"
	if actual := strings.Join(names, " "); actual != expected {
		t.Errorf("the members are %s, expected %s", actual, expected)
	}
	if member, _ := cluster.FindMember("shard-1-3"); member.Group != "shard-1" || member.Number != 3 || member.GetHost() != "node3.ca.example.com" {
		t.Errorf("shard-1-3 is %+v", member)
	}
}

func TestListChangedKeys(t *testing.T) {
	changed := loadExample(t)
	changed.CA.ID = changed.Mirrors[0].ID
	changed.Sequencer.LandmarkInterval.Duration++
	changed.Readers[1].Address = "other:1"
	expected := []string{"ca.id", "sequencer.landmark_interval", "readers"}
	if actual := ListChangedKeys(loadExample(t), changed); !slices.Equal(actual, expected) {
		t.Errorf("the changed keys are %q, expected %q", actual, expected)
	}
}

func TestSuccessorKeepsFixedValues(t *testing.T) {
	previous, next := loadExample(t), loadExample(t)
	next.Shards = append(next.Shards, next.Shards[0])
	if err := next.CheckSuccessor(previous); err != nil {
		t.Errorf("adding a shard: %v", err)
	}
	checkErrorMentions(t, previous.CheckSuccessor(next), "number of shards = 1")
	next.CA.AccountShardCount = 2
	next.Sequencer.Replicas = next.Sequencer.Replicas[:3]
	checkErrorMentions(t, next.CheckSuccessor(previous), "ca.account_shard_count = 2", "number of sequencer.replicas = 3")
}

func TestMirrorsKeepTheirKeysAndDirectories(t *testing.T) {
	previous, next := loadExample(t), loadExample(t)
	previous.Mirrors[4].PublicKey, next.Mirrors[4].PublicKey = "AAAA", "BBBB"
	next.Mirrors[0], next.Mirrors[1] = next.Mirrors[1], next.Mirrors[0]
	checkErrorMentions(t, next.CheckSuccessor(previous), "3 problems", `mirrors[1].id = "32473.2.2"`, `mirrors[2].id = "32473.2.1"`, "mirrors[5].public_key")
}

// The sixth mirror replaced the first at changeTime.
func TestMirrorChangesKeepEveryPolicyOfRelyingParties(t *testing.T) {
	const day = 24 * time.Hour
	changeTime := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	loadReplacement := func() *Cluster {
		cluster := loadExample(t)
		cluster.Mirrors[0].Until = changeTime
		cluster.Mirrors = append(cluster.Mirrors, Mirror{ID: ID{cluster.Mirrors[0].ID.Child(1)}, From: changeTime})
		return cluster
	}
	removeTimes := func(c *Cluster) { c.Mirrors, c.Mirrors[5].From = c.Mirrors[1:], time.Time{} }
	postpone := func(c *Cluster) {
		c.Mirrors[0].Until, c.Mirrors[5].From = changeTime.Add(60*day), changeTime.Add(60*day)
	}
	for name, test := range map[string]struct {
		age      time.Duration
		edit     func(*Cluster)
		expected string
	}{
		"unchanged":                    {8 * day, func(*Cluster) {}, "<nil>"},
		"postponed before the change":  {-day, postpone, "<nil>"},
		"postponed after the change":   {8 * day, postpone, "until 2030-02-07T00:00:00Z"},
		"moved into the past":          {-day, func(c *Cluster) { c.Mirrors[5].From = changeTime.Add(-2 * day) }, "a future time"},
		"removed during the overlap":   {36 * day, removeTimes, "mirrors[5].from"},
		"removed after the overlap":    {37 * day, removeTimes, "<nil>"},
		"old mirror removed too early": {6 * day, func(c *Cluster) { c.Mirrors = c.Mirrors[1:] }, "32473.2.1 is missing"},
		"old mirror removed":           {7 * day, func(c *Cluster) { c.Mirrors = c.Mirrors[1:] }, "<nil>"},
		"current mirror removed":       {99 * day, func(c *Cluster) { c.Mirrors = c.Mirrors[:5] }, "32473.2.1.1 is missing"},
		"new mirror without from": {-day, func(c *Cluster) {
			c.Mirrors = append(c.Mirrors, Mirror{ID: ID{c.Mirrors[0].ID.Child(2)}, Until: changeTime})
		}, "mirrors[7]: expected from"},
	} {
		next := loadReplacement()
		test.edit(next)
		if err := next.CheckMirrorChanges(loadReplacement(), changeTime.Add(test.age)); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("%s: the error is %v, expected %q", name, err, test.expected)
		}
	}
}

// listKeys returns the dotted names of all keys of a table.
func listKeys(prefix string, table reflect.Type) (keys []string) {
	for _, field := range reflect.VisibleFields(table) {
		name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		if name == "" || name == "-" {
			continue
		}
		element := field.Type
		for element.Kind() == reflect.Slice || element.Kind() == reflect.Pointer {
			element = element.Elem()
		}
		var nested []string
		if element.Kind() == reflect.Struct {
			nested = listKeys(prefix+name+".", element)
		}
		if keys = append(keys, nested...); nested == nil {
			keys = append(keys, prefix+name)
		}
	}
	return keys
}

func TestManualListsEveryKey(t *testing.T) {
	manual, err := os.ReadFile("../../docs/reference/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, key := range append(listKeys("", reflect.TypeFor[Cluster]()), listKeys("", reflect.TypeFor[Node]())...) {
		if name := key[strings.LastIndex(key, ".")+1:]; !strings.Contains(string(manual), name+"`") {
			t.Errorf("docs/reference/configuration.md does not describe the key %s", key)
		}
	}
}

func FuzzClusterRoundTrip(f *testing.F) {
	f.Add(readExample(f))
	f.Fuzz(func(t *testing.T, text string) {
		cluster, err := parseCluster(text)
		if err != nil {
			return
		}
		first, err := cluster.Marshal()
		if err != nil {
			t.Fatal(err)
		}
		if cluster, err = parseCluster(string(first)); err != nil {
			t.Fatalf("parsing the written file: %v\n%s", err, first)
		}
		if second, _ := cluster.Marshal(); string(first) != string(second) {
			t.Fatalf("the file changed from\n%s\nto\n%s", first, second)
		}
	})
}
