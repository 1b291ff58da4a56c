package chaos

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/testutil"
)

func FuzzParseScript(f *testing.F) {
	f.Add("sleep 1s\r\n\r\nkill sequencer:leader,mirror-1 2s & pause all 0s # comment")
	f.Fuzz(func(t *testing.T, text string) {
		script, err := ParseScript(text)
		if err != nil {
			return
		}
		if again, err := ParseScript(script.String()); err != nil || !reflect.DeepEqual(again, script) {
			t.Errorf("%q parses as %v, and that as %v with error %v", text, script, again, err)
		}
	})
}

func TestShippedScriptsParse(t *testing.T) {
	paths := testutil.Must(filepath.Glob("../../../scripts/faults/*.txt"))
	if len(paths) == 0 {
		t.Fatal("scripts/faults has no scripts")
	}
	for _, path := range paths {
		if script, err := ParseScript(string(testutil.Must(os.ReadFile(path)))); err != nil || len(script) == 0 {
			t.Errorf("%s: %d steps, error %v", path, len(script), err)
		}
	}
}

func TestParseScriptNamesLineAndCause(t *testing.T) {
	for text, expected := range map[string]string{
		"sleep 1s\nkil all 1s": `line 2: fault kind is "kil"`,
		"kill all":             `line 1: found "kill all"`,
		"\n\nkill all -1s":     `line 3: duration is "-1s"`,
	} {
		if _, err := ParseScript(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gave the error %v, expected %q", text, err, expected)
		}
	}
}

func TestScenariosFollowSeedAndVolumes(t *testing.T) {
	for _, name := range ListScenarioNames() {
		for _, short := range []bool{false, true} {
			var scripts []string
			isFixed := name == "overload" || name == "overload-connections" || name == "flood" // They have no faults for the seed to time.
			for _, seed := range []uint64{1, 1, 2} {
				scenario, err := NewScenario(name, ScenarioOptions{Seed: seed, Short: short})
				if err != nil || scenario.Script.NeedsVolumes() {
					t.Fatalf("%s: error %v, script:\n%v", name, err, scenario.Script)
				}
				scripts = append(scripts, scenario.Script.String())
			}
			if scripts[0] != scripts[1] || (scripts[0] == scripts[2]) != isFixed {
				t.Errorf("%s does not follow its seed: %q", name, scripts)
			}
		}
	}
}

func TestSelectNodes(t *testing.T) {
	nodes := []devcluster.Node{
		{Name: "shard-1-1", Role: config.RoleShard, Group: "shard-1"},
		{Name: "shard-1-2", Role: config.RoleShard, Group: "shard-1"},
		{Name: "shard-2-1", Role: config.RoleShard, Group: "shard-2"},
		{Name: "mirror-1", Role: config.RoleMirror},
		{Name: "mirror-2", Role: config.RoleMirror},
	}
	statuses := make([]nodeapi.Status, len(nodes))
	statuses[1].Leader = true
	for targets, expected := range map[string]string{
		"all":                   "mirror-1 mirror-2 shard-1-1 shard-1-2 shard-2-1",
		"shard:leader,mirror-2": "mirror-2 shard-1-2",
		"shard-1:follower":      "shard-1-1",
		"mirror:any,mirror:any": "mirror-1 mirror-2",
		"shard-2:leader":        "",
		"mirror:follower":       "",
		"mirror:all":            "",
		"mirror,mirror-1":       "",
	} {
		selected, err := selectNodes(nodes, statuses, strings.Split(targets, ","), map[string]bool{}, rand.New(rand.NewPCG(1, 1)))
		var names []string
		for _, node := range selected {
			names = append(names, node.Name)
		}
		if slices.Sort(names); strings.Join(names, " ") != expected || (err != nil) != (expected == "") {
			t.Errorf("%s selects %q with error %v, expected %q", targets, names, err, expected)
		}
	}
}
