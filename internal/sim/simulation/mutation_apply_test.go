package simulation

import (
	"bytes"
	"errors"
	"go/ast"
	"go/build"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// TestEveryMutationApplies keeps the list usable between two runs of `make test-mutations`, which is too slow for CI:
// each pattern occurs once, the mutated package compiles, and the test that must detect the mutation exists.
func TestEveryMutationApplies(t *testing.T) {
	fileSet := token.NewFileSet()
	dependencies := newExportDataImporter(t, fileSet)
	for _, m := range listAllMutations() {
		t.Run(m.name, func(t *testing.T) {
			path, mutated := applyMutation(t, m)
			config := types.Config{Importer: dependencies}
			if _, err := config.Check(m.file, fileSet, parseMutatedPackage(t, fileSet, path, mutated), nil); err != nil {
				t.Errorf("the mutated package does not compile: %v", err)
			}
			testPaths, err := filepath.Glob(filepath.Join(m.testPackage, "*_test.go"))
			if !slices.ContainsFunc(testPaths, func(testPath string) bool {
				source, readErr := os.ReadFile(testPath)
				err = errors.Join(err, readErr)
				return bytes.Contains(source, []byte("\nfunc "+m.testName))
			}) {
				t.Errorf("no test in %s starts with %s (error: %v)", m.testPackage, m.testName, err)
			}
		})
	}
}

// applyMutation returns the absolute path of the file that m changes, and its mutated content.
func applyMutation(t *testing.T, m mutation) (path string, mutated []byte) {
	path, pathErr := filepath.Abs(filepath.Join("..", "..", m.file))
	source, readErr := os.ReadFile(path)
	if count := bytes.Count(source, []byte(m.original)); count != 1 {
		t.Fatalf("%s contains %q %d times, expected once (error: %v)", path, m.original, count, errors.Join(pathErr, readErr))
	}
	return path, bytes.Replace(source, []byte(m.original), []byte(m.replacement), 1)
}

// parseMutatedPackage parses the package that contains mutatedPath, with mutated as the content of that file.
func parseMutatedPackage(t *testing.T, fileSet *token.FileSet, mutatedPath string, mutated []byte) (files []*ast.File) {
	described, err := build.ImportDir(filepath.Dir(mutatedPath), 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range described.GoFiles {
		path := filepath.Join(described.Dir, name)
		var source any // If it is nil, the parser reads path.
		if path == mutatedPath {
			source = mutated
		}
		file, err := parser.ParseFile(fileSet, path, source, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	return files
}

// newExportDataImporter imports the internal packages and their dependencies from the build cache.
func newExportDataImporter(t *testing.T, fileSet *token.FileSet) types.Importer {
	command := exec.CommandContext(t.Context(), "go", "list", "-export", "-deps", "-f", "{{.ImportPath}} {{.Export}}", "../../...")
	command.Stderr = t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	exportPaths := make(map[string]string)
	for line := range strings.Lines(string(output)) {
		importPath, exportPath, _ := strings.Cut(strings.TrimSpace(line), " ")
		exportPaths[importPath] = exportPath
	}
	return importer.ForCompiler(fileSet, "gc", func(importPath string) (io.ReadCloser, error) { return os.Open(exportPaths[importPath]) })
}
