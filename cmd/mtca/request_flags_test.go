package main

import (
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"heliotrope.example/mtca/internal/testutil"
)

func TestRequestRejectsEmptyTrustFlags(t *testing.T) {
	for _, flagName := range []string{"--trust", "--tls-root"} {
		var command requestCommand
		testutil.Must(kong.Must(&command).Parse([]string{"--directory", "https://ca.test/directory", flagName, "", "a.test"}))
		if _, err := command.buildConfig(); err == nil || !strings.Contains(err.Error(), flagName+" is empty") {
			t.Errorf("an empty %s gives error %v", flagName, err)
		}
	}
}
