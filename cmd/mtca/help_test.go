package main

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestEveryCommandHasAnExampleWithItsOwnFlags(t *testing.T) {
	for _, command := range kong.Must(&commandLine{}).Model.Leaves(true) {
		if len(command.Flags) == 0 {
			continue
		}
		path := command.Path()
		joinedLines := strings.ReplaceAll(command.Detail, "\\\n", " ")
		examples := regexp.MustCompile(`(?m)^[ \t].*mtca `+path+` ([^|\n]*)`).FindAllStringSubmatch(joinedLines, -1)
		if len(examples) == 0 {
			t.Errorf("the help of mtca %s has no example", path)
		}
		for _, example := range examples {
			for _, name := range regexp.MustCompile(`--([\w-]+)`).FindAllStringSubmatch(example[1], -1) {
				if !slices.ContainsFunc(command.Flags, func(flag *kong.Flag) bool { return flag.Name == name[1] }) {
					t.Errorf("an example of mtca %s uses the unknown flag %s", path, name[0])
				}
			}
		}
	}
}
