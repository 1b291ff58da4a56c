package e2e

import (
	"regexp"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/sim/check"
)

func TestGuaranteesPageNamesExistingTestsAndEveryCheck(t *testing.T) {
	page := readText(t, "../docs/concepts/guarantees.md")
	declarations := runProgram(t, "..", "grep", "--recursive", "--no-filename", "--include=*_test.go", "^func Test", ".")
	for _, name := range regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(page, -1) {
		if !strings.Contains(declarations, "func "+name+"(") {
			t.Errorf("docs/concepts/guarantees.md names %s, which does not exist", name)
		}
	}
	for _, checkResult := range new(check.Summary).Evaluate(false) {
		if !strings.Contains(page, "`"+string(checkResult.Promise)+"`") {
			t.Errorf("docs/concepts/guarantees.md does not describe the check %s", checkResult.Promise)
		}
	}
}
