// Package commandlinetest checks a program's whole command tree.
package commandlinetest

import (
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

// CheckRepeatedFlags gives every flag of every command twice, and requires both values or an error that says so.
func CheckRepeatedFlags(t *testing.T, newParser func() *kong.Kong) {
	for _, command := range newParser().Model.Leaves(false) {
		for _, flag := range command.Flags {
			t.Run(command.Path()+" --"+flag.Name, func(t *testing.T) {
				arguments := slices.Concat(strings.Fields(command.Path()), findValidFlags(t, newParser, command, flag))
				parser := newParser()
				_, err := parser.Parse(arguments)
				if !flag.IsCumulative() {
					if err == nil || !strings.Contains(err.Error(), "--"+flag.Name+" is given more than once") {
						t.Errorf("%q: the error is %v, expected one about the repetition", arguments, err)
					}
					return
				}
				parsed, _ := kong.Trace(parser, arguments)
				last := parsed.Path[len(parsed.Path)-1]
				if count := parsed.Value(last).Len(); count != 2 || err != nil && strings.Contains(err.Error(), "more than once") {
					t.Errorf("%q gives %d values and the error %v, expected both values", arguments, count, err)
				}
			})
		}
	}
}

// findValidFlags returns two occurrences of flag with values of its type.
func findValidFlags(t *testing.T, newParser func() *kong.Kong, command *kong.Node, flag *kong.Flag) []string {
	for _, values := range [][2]string{
		{"1", "2"}, {"true", "false"}, {"1s", "2s"}, {"1/1", "1/2"}, {"32473.1", "32473.2"}, {"a=1", "b=2"},
		{"2030-01-01T00:00:00Z", "2030-01-02T00:00:00Z"}, {"127.0.0.1:1", "127.0.0.1:2"}, {"127.0.0.1", "127.0.0.2"},
		{"127.0.0.0/8", "10.0.0.0/8"}, {"2030-01-01T00:00:00Z/2030-01-02T00:00:00Z", "2030-01-03T00:00:00Z/2030-01-04T00:00:00Z"},
		{"AAAAAAAAAAAAAAAA", "AAAAAAAAAAAAAAAB"}, {flag.Default, flag.Default},
	} {
		flags := []string{"--" + flag.Name + "=" + values[0], "--" + flag.Name + "=" + values[1]}
		if traced, _ := kong.Trace(newParser(), append(strings.Fields(command.Path()), flags...)); traced.Error == nil {
			return flags
		}
	}
	t.Fatalf("no sample value has the type %v", flag.Target.Type())
	return nil
}
