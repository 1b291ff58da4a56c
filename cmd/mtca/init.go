package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/provision"
)

type initCommand struct {
	Cluster string `required:"" placeholder:"FILE" help:"The cluster file. deploy/cluster.toml is an example."`
	Out     string `required:"" placeholder:"DIR" help:"The directory that receives one directory per node."`
	Update  bool   `help:"Apply a changed cluster file to an existing DIR: add nodes, move nodes or change settings."`
}

func (initCommand) Help() string {
	return `Without --update, init generates all keys, and writes nothing if one of its files exists. With --update it
never replaces a signing key.

Examples:
  mtca init --cluster cluster.toml --out ca
  mtca init --cluster cluster.toml --out ca --update`
}

func (c *initCommand) Run() error {
	cluster, err := config.LoadCluster(c.Cluster)
	if err != nil {
		return err
	}
	if c.Update {
		changed, err := provision.Update(cluster, c.Out)
		if err == nil {
			printChangedFiles(c.Out, changed)
		}
		return err
	}
	if _, err := provision.Create(cluster, c.Out); err != nil {
		return err
	}
	fmt.Printf(`Created CA %[1]s with %[2]d nodes in %[3]s.
  Copy each directory %[3]s/NODE to its machine and run: mtca serve --config NODE/%[4]s
  Give relying parties %[3]s/%[5]s, and other operators' mirrors %[3]s/%[6]s.
  The CA key is in the sequencer directories only. Keep %[3]s offline: it can admit new nodes.
`, cluster.CA.ID, len(cluster.ListMembers()), filepath.Clean(c.Out), provision.NodeFile, provision.TrustFile, provision.CACertificateFile)
	return nil
}

// printChangedFiles lists the sorted paths, which are relative to directory, with one line per node.
func printChangedFiles(directory string, paths []string) {
	if len(paths) == 0 {
		fmt.Println("Nothing changed.")
		return
	}
	fmt.Println("Copy these files to their nodes, then run mtca admin reload on each running node:")
	for len(paths) > 0 {
		parent := filepath.Dir(paths[0])
		var names []string
		for ; len(paths) > 0 && filepath.Dir(paths[0]) == parent; paths = paths[1:] {
			names = append(names, filepath.Base(paths[0]))
		}
		if !slices.Contains([]string{".", filepath.Dir(provision.RecordFile)}, parent) {
			fmt.Printf("  %s: %s\n", filepath.Join(directory, parent), strings.Join(names, " "))
		}
	}
}

type rotateTLSCommand struct {
	Directory string                 `name:"dir" required:"" placeholder:"DIR" help:"The output directory of mtca init."`
	Step      provision.RotationStep `arg:"" enum:"add-root,renew,retire-roots" help:"add-root, renew or retire-roots."`
}

func (rotateTLSCommand) Help() string {
	return `The step renew gives every node a new key and certificate. To replace the root too, run add-root, renew and
retire-roots in that order. After each step, copy the changed files to the nodes and reload all of them.

Example:
  mtca admin rotate-tls --dir ca renew`
}

func (c *rotateTLSCommand) Run() error {
	changed, err := provision.RotateInternalTLS(c.Directory, c.Step)
	if err == nil {
		printChangedFiles(c.Directory, changed)
	}
	return err
}
