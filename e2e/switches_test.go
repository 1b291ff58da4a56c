package e2e

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"net/http"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// listBooleanSettings returns the keys of all boolean settings in a table of a configuration file.
func listBooleanSettings(table reflect.Type) (keys []string) {
	switch table.Kind() {
	case reflect.Slice, reflect.Map, reflect.Pointer:
		return listBooleanSettings(table.Elem())
	case reflect.Struct:
		for field := range table.Fields() {
			key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			switch {
			case key == "-" || !field.IsExported():
			case field.Type.Kind() == reflect.Bool:
				keys = append(keys, "setting "+key)
			default:
				keys = append(keys, listBooleanSettings(field.Type)...)
			}
		}
	}
	return keys
}

// listSourceSwitches returns the expressions in a Go file that read the environment, depend on a build tag, on tests or on
// mtca dev, or use a library's option that skips a check or fsync.
func listSourceSwitches(t *testing.T, path, packageName string) (switches []string) {
	file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments|parser.SkipObjectResolution)
	testutil.RequireNoError(t, err)
	suspicious := regexp.MustCompile(`^(Development|Testing|NewMem|DisableWAL|\w*NoSync\w*|\w*Insecure\w*|\w*Skip(Verif|Valid|Sync|Check)\w*)$`)
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.Ident:
			if suspicious.MatchString(node.Name) {
				switches = append(switches, packageName+" "+node.Name)
			}
		case *ast.CallExpr:
			if function, ok := node.Fun.(*ast.SelectorExpr); ok && (function.Sel.Name == "Getenv" || function.Sel.Name == "LookupEnv") {
				switches = append(switches, "variable "+strings.Trim(types.ExprString(node.Args[0]), `"`))
			}
		}
		return true
	})
	if constraint := regexp.MustCompile(`(?m)^//go:build .*`).FindString(readText(t, path)); constraint != "" {
		for _, tag := range regexp.MustCompile(`\w+`).FindAllString(constraint, -1)[2:] {
			if !slices.Contains([]string{"linux", "unix", "amd64", "arm64"}, tag) {
				switches = append(switches, "tag "+tag)
			}
		}
	}
	return switches
}

// Invariant I8. A new switch fails this test until somebody states here why it skips nothing.
func TestNoSwitchSkipsACheck(t *testing.T) {
	reasons := map[string]string{
		"setting frozen":                    "the mirror signs nothing",
		"setting development":               "it needs allowed_suffixes; the packages that read it are listed below",
		"setting external_account_required": "it adds a check",
		"setting standby":                   "it selects shards",
		"setting floor_from_checkpoint":     "it selects the source of a mirror's floor",
		"variable GOMAXPROCS":               "it sets the number of threads",
		"variable GOGC":                     "it sets when the collector runs",
		"variable GOMEMLIMIT":               "it sets when the collector runs",
		"variable SUDO_USER":                "it names the operator in the audit trail",
		"tag purego":                        "it selects another implementation of the same verification",

		"internal/config Development":           "it permits a generated log and private validation settings",
		"internal/devcluster Development":       "mtca dev sets it",
		"internal/provision Development":        "a new shard gets orders at once",
		"internal/node/roles Development":       "the resolver of .test, which has no chain of trust, is not asked to prove DNSSEC",
		"internal/raftgroup/statedb DisableWAL": "the state database is rebuilt from the synchronized Raft log",
		"internal/raftgroup/statedb NoSync":     "the same",
		"internal/tlsclient InsecureSkipVerify": "the key authorization is the proof, not the subscriber's certificate",
		"mtctls InsecureSkipVerify":             "VerifyConnection verifies the Merkle Tree Certificate instead; mtca proxy links the package",
		"internal/clock InsecureSkipVerify":     "VerifyConnection checks all but the validity period, for reading the clock of a peer",
	}
	found := slices.Concat(listBooleanSettings(reflect.TypeFor[config.Cluster]()), listBooleanSettings(reflect.TypeFor[config.Node]()))
	const format = `{{$p := .}}{{range .GoFiles}}{{$p.ImportPath}} {{$p.Dir}}/{{.}}
{{end}}{{range .IgnoredGoFiles}}{{$p.ImportPath}} {{$p.Dir}}/{{.}}
{{end}}`
	for line := range strings.Lines(runProgram(t, "..", "go", "list", "-deps", "-f", format, "./cmd/mtca")) {
		importPath, path, _ := strings.Cut(strings.TrimSpace(line), " ")
		if packageName, isOwn := strings.CutPrefix(importPath, modulePrefix); isOwn && !strings.HasSuffix(path, "_test.go") {
			found = append(found, listSourceSwitches(t, path, packageName)...)
		}
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(found))) {
		if reasons[name] == "" {
			t.Errorf("%s is not known to skip no validation, signature check or fsync", name)
		}
		delete(reasons, name)
	}
	for name := range reasons {
		t.Errorf("%s is listed, but was not found", name)
	}
}

// Invariant I8, for the configuration that tests and benchmarks use.
func TestDevClusterChecksAndSynchronizes(t *testing.T) {
	t.Parallel()
	strace := testutil.RequireProgram(t, "strace")
	s := startACMEServer(t, "--shards", "1", "--signature-scheme", "ed25519-padded", "--landmark-interval", "1h")
	tracePaths := make(map[string]string)
	for _, name := range []string{"shard-1-1", "sequencer-1", "mirror-1"} {
		tracePaths[name] = filepath.Join(t.TempDir(), "trace")
		s.StopNodes(name)
		node := &s.Nodes[slices.IndexFunc(s.Nodes, func(node devcluster.Node) bool { return node.Name == name })]
		node.Command = append([]string{strace, "-D", "-f", "--seccomp-bpf", "-e", "trace=fsync,fdatasync", "-o", tracePaths[name]}, node.Command...)
		s.StartNodes(name)
		s.WaitUntilReady(name)
	}

	owner := s.newAccount(t)
	s.failValidation(t, owner, owner.createOrder(t, newOrderRequest("unproven.test")))
	s.post(t, signer{generateKey(t), owner.url}, owner.url, nil).checkProblem(t, http.StatusBadRequest, acme.Malformed, "signature")
	csr := createCSR(generateKey(t), "a.test")
	csr[len(csr)-1] ^= 1
	s.post(t, owner.signer, owner.prepare(t, "a.test").Finalize, acmeclient.NewFinalizeRequest(csr)).checkProblem(t, http.StatusBadRequest, acme.BadCSR, "signature")

	countSyncs := func(name string) int { return strings.Count(readText(t, tracePaths[name]), "sync(") }
	for index := range 5 {
		counts := make(map[string]int)
		for name := range tracePaths {
			counts[name] = countSyncs(name)
		}
		owner.obtain(t, fmt.Sprint("site", index, ".test"))
		for name, count := range counts {
			waitForCondition(t, name+" synchronizes its disk for the certificate", func() bool { return countSyncs(name) > count })
		}
	}
}
