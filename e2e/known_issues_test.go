package e2e

import (
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
)

func TestKnownIssuesAreListed(t *testing.T) {
	var declared []string
	declaration := regexp.MustCompile(`(?m)^func (TestKnownIssue[A-Z]\w*)\(`)
	testutil.RequireNoError(t, filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, "_test.go") {
			for _, match := range declaration.FindAllStringSubmatch(readText(t, path), -1) {
				declared = append(declared, match[1])
			}
		}
		return err
	}))
	listed := regexp.MustCompile(`TestKnownIssue[A-Z]\w*`).FindAllString(readText(t, "../docs/known-issues.md"), -1)
	for _, name := range declared {
		if !slices.Contains(listed, name) {
			t.Errorf("docs/known-issues.md does not list %s", name)
		}
	}
	for _, name := range listed {
		if !slices.Contains(declared, name) {
			t.Errorf("docs/known-issues.md lists %s, which does not exist", name)
		}
	}
}
