package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/testutil"
)

func TestInitRejectsAPublicCAWhoseListBlocksNoKey(t *testing.T) {
	text := strings.NewReplacer(`allowed_suffixes = ["example.com"]`, `blocked_keys_file = "keys.txt"`,
		"[acme]", "[acme]\nterms_of_service = 'https://example.com/terms'").Replace(string(testutil.Must(os.ReadFile("../../deploy/cluster.toml"))))
	for index, registry := range []string{"RIPE", "RIPE", "ARIN", "ARIN", "APNIC"} {
		text += fmt.Sprintf("[[perspectives]]\naddress = 'perspective%d.example.com:1'\nregistry = %q\nresolvers = ['127.0.0.1:53']\n", index, registry)
	}
	for list, expected := range map[string]string{"# to do\n": "Section 6.1.1.3", strings.Repeat("00", 32): "<nil>"} {
		directory := t.TempDir()
		command := initCommand{Cluster: filepath.Join(directory, "cluster.toml"), Out: filepath.Join(directory, "ca")}
		testutil.RequireNoError(t, os.WriteFile(command.Cluster, []byte(text), 0o600))
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "keys.txt"), []byte(list), 0o600))
		if err := command.Run(); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("with the list %q the error is %v, expected %q", list, err, expected)
		}
	}
}

// An edit of the record would pass every check of a change, and a moved node would keep its generation.
func TestUpdateRejectsItsOwnRecordAsTheClusterFile(t *testing.T) {
	directory := t.TempDir()
	testutil.RequireNoError(t, (&initCommand{Cluster: "../../deploy/cluster.toml", Out: directory}).Run())
	record := filepath.Join(directory, provision.RecordFile)
	edited := strings.ReplaceAll(string(testutil.Must(os.ReadFile(record))), "node1.ca.", "node4.ca.")
	testutil.RequireNoError(t, os.WriteFile(record, []byte(edited), 0o600))
	if err := (&initCommand{Cluster: record, Out: directory, Update: true}).Run(); !strings.Contains(fmt.Sprint(err), "pass a copy") {
		t.Errorf("the error is %v, expected a rejection of the record", err)
	}
}
