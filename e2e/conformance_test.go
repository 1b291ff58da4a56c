package e2e

import (
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
)

func TestConformancePageNamesExistingTests(t *testing.T) {
	var sources strings.Builder
	testutil.RequireNoError(t, filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, "_test.go") {
			sources.WriteString(readText(t, path))
		}
		return err
	}))
	references := regexp.MustCompile("`((?:Test|Fuzz)\\w+)`").FindAllStringSubmatch(readText(t, "../docs/conformance.md"), -1)
	checkEqual(t, "the page names tests", len(references) > 0, true)
	for _, reference := range references {
		if !strings.Contains(sources.String(), "func "+reference[1]+"(") {
			t.Errorf("%s does not exist", reference[1])
		}
	}
}
