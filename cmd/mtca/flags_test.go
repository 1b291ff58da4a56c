package main

import (
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"heliotrope.example/mtca/cmd/internal/commandline/commandlinetest"
)

func TestRepeatedFlagAppliesEveryValueOrIsAnError(t *testing.T) {
	commandlinetest.CheckRepeatedFlags(t, func() *kong.Kong { return newParser(t.Context()) })
}

func TestRepeatedMapKeyIsAnError(t *testing.T) {
	for _, flags := range [][]string{{"--mirror=1.2=a", "--mirror=1.2=b"}, {"--mirror=1.2=a;1.2=b"}} {
		if _, err := newParser(t.Context()).Parse(append([]string{"monitor"}, flags...)); err == nil || !strings.Contains(err.Error(), `"1.2" is given more than once`) {
			t.Errorf("%q: the error is %v, expected one about the repeated key", flags, err)
		}
	}
}
