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

func TestManualNamesExistingTests(t *testing.T) {
	var sources strings.Builder
	testutil.RequireNoError(t, filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, "_test.go") {
			sources.WriteString(readText(t, path))
		}
		return err
	}))
	referenceCount := 0
	for _, page := range listManualPages() {
		for _, reference := range regexp.MustCompile("`((?:Test|Fuzz)\\w+)`").FindAllStringSubmatch(readText(t, page), -1) {
			if referenceCount++; !strings.Contains(sources.String(), "func "+reference[1]+"(") {
				t.Errorf("%s names %s, which does not exist", page, reference[1])
			}
		}
	}
	checkEqual(t, "the manual names tests", referenceCount > 0, true)
}

func listManualPages() []string {
	return slices.Concat(testutil.Must(filepath.Glob("../docs/*.md")), testutil.Must(filepath.Glob("../docs/*/*.md")), []string{"../README.md"})
}
