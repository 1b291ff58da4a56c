package e2e

import (
	"path"
	"regexp"
	"strings"
	"testing"
)

const modulePrefix = "heliotrope.example/mtca/"

// layout maps each path of the table in docs/concepts/architecture.md, "Code", to the number of its row.
type layout map[string]int

func readLayout(t *testing.T) layout {
	_, section, _ := strings.Cut(readText(t, "../docs/concepts/architecture.md"), "\n## Code\n")
	rows, cells := layout{}, regexp.MustCompile("(?m)^\\| (`.*?) \\|").FindAllStringSubmatch(section, -1)
	for row, cell := range cells {
		for _, group := range regexp.MustCompile("`([^`{]+)\\{?([^`}]*)\\}?`").FindAllStringSubmatch(cell[1], -1) {
			for name := range strings.SplitSeq(group[2], ",") {
				rows[group[1]+name] = row
			}
		}
	}
	return rows
}

// findEntry returns the longest path of the table that contains the package, and its row.
func (l layout) findEntry(t *testing.T, importPath string) (entry string, row int) {
	for entry = strings.TrimPrefix(importPath, modulePrefix); entry != "."; entry = path.Dir(entry) {
		if row, ok := l[entry]; ok {
			return entry, row
		}
	}
	t.Fatalf("docs/concepts/architecture.md does not list %s", importPath)
	return "", 0
}

func TestImportsFollowTheDocumentedLayout(t *testing.T) {
	rows := readLayout(t)
	_, roleRow := rows.findEntry(t, "internal/frontend")
	packages := runProgram(t, "..", "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...")
	for line := range strings.Lines(packages) {
		importer, imports, _ := strings.Cut(line, " ")
		importerEntry, importerRow := rows.findEntry(t, importer)
		for imported := range strings.FieldsSeq(imports) {
			if !strings.HasPrefix(imported, modulePrefix) {
				continue
			}
			switch entry, row := rows.findEntry(t, imported); {
			case row < importerRow:
				t.Errorf("%s imports %s, which is in a higher row", importer, imported)
			case row == roleRow && importerRow == roleRow && entry != importerEntry:
				t.Errorf("%s imports %s, which belongs to another role", importer, imported)
			}
		}
	}
}
