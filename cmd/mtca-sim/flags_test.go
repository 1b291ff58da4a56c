package main

import (
	"testing"

	"github.com/alecthomas/kong"

	"heliotrope.example/mtca/cmd/internal/commandline/commandlinetest"
)

func TestRepeatedFlagAppliesEveryValueOrIsAnError(t *testing.T) {
	commandlinetest.CheckRepeatedFlags(t, func() *kong.Kong { return newParser(t.Context()) })
}
