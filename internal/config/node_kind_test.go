package config

import "testing"

func TestClusterFileIsNotTakenForANodeFile(t *testing.T) {
	_, err := LoadNode("../../deploy/cluster.toml")
	checkErrorMentions(t, err, "is a cluster file")
}
