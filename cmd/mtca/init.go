package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/provision"
)

type initCommand struct {
	Cluster string   `required:"" placeholder:"FILE" help:"The cluster file. deploy/cluster.toml is an example."`
	Out     string   `required:"" placeholder:"DIR" help:"The directory that receives one directory per node."`
	Update  bool     `help:"Apply a changed cluster file to an existing DIR: add nodes, move nodes or change settings."`
	Replace []string `placeholder:"NODE" help:"With --update: the node gets a new machine at the same address, and its old one loses its authority. Repeatable."`
}

func (initCommand) Help() string {
	return `Without --update, init generates all keys, and writes nothing if one of its files exists. With --update it
never replaces a signing key.

Examples:
  mtca init --cluster cluster.toml --out ca
  mtca init --cluster cluster.toml --out ca --update
  mtca init --cluster cluster.toml --out ca --update --replace shard-1-2`
}

func (c *initCommand) Run() error {
	if len(c.Replace) > 0 && !c.Update {
		return usageError{errors.New("--replace needs --update")}
	}
	if c.isRecordFile() {
		return usageError{fmt.Errorf("--cluster %s is the record with which --update compares the cluster file; "+
			"undo any edit of it, and pass a copy", c.Cluster)}
	}
	cluster, err := config.LoadCluster(c.Cluster)
	if err != nil {
		return err
	}
	if err := c.checkBlockedKeys(cluster); err != nil {
		return err
	}
	isArchiveImplicit := cluster.WALArchives == nil
	if c.Update {
		changed, err := provision.Update(cluster, c.Out, c.Replace...)
		if err != nil {
			return err
		}
		reportWALArchive(cluster, isArchiveImplicit && len(changed) > 0)
		return reportChangedFiles(c.Out, changed)
	}
	if _, err := provision.Create(cluster, c.Out); err != nil {
		return err
	}
	defer reportWALArchive(cluster, isArchiveImplicit)
	fmt.Printf(`Created CA %[1]s with %[2]d nodes in %[3]s.
  Copy each directory %[3]s/NODE to its machine and run: mtca serve --config NODE/%[4]s
  Give relying parties %[3]s/%[5]s, and other operators' mirrors %[3]s/%[6]s.
  The CA key is in the sequencer directories only. Keep %[3]s offline: it can admit new nodes.
`, cluster.CA.ID, len(cluster.ListMembers()), filepath.Clean(c.Out), provision.NodeFile, provision.TrustFile, provision.CACertificateFile)
	return nil
}

// reportWALArchive names the nodes that the operator's file does not list.
func reportWALArchive(cluster *config.Cluster, isImplicit bool) {
	if !isImplicit {
		return
	}
	for _, member := range cluster.ListRole(config.RoleWALArchive) {
		fmt.Printf("The cluster file has no wal_archives, so the node %s runs at %s.\n", member.Name, member.Address)
		if cluster.CountReplicasOnHost(member.Machine) > 0 {
			fmt.Println("  That host also runs replicas. A WAL archive protects more on a host of its own.")
		}
	}
}

// isRecordFile reports whether an update would compare the cluster file with itself, and so would neither reject nor apply a change.
func (c *initCommand) isRecordFile() bool {
	input, inputError := os.Stat(c.Cluster)
	record, recordError := os.Stat(filepath.Join(c.Out, provision.RecordFile))
	return inputError == nil && recordError == nil && os.SameFile(input, record)
}

// checkBlockedKeys checks each copy of the list that this machine has: beside the cluster file, and in the directories
// of the frontends. The list may also exist only on the frontends, which check it when they start or reload.
func (c *initCommand) checkBlockedKeys(cluster *config.Cluster) error {
	path := cluster.Policy.BlockedKeysFile
	paths := []string{path}
	if path != "" && !filepath.IsAbs(path) {
		paths = []string{filepath.Join(filepath.Dir(c.Cluster), path)}
		for _, frontend := range cluster.ListRole(config.RoleFrontend) {
			paths = append(paths, filepath.Join(c.Out, frontend.Name, path))
		}
	}
	for _, path := range paths {
		if err := cluster.Policy.CheckBlockedKeys(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("policy.%w", err)
		}
	}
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
		if top, _, _ := strings.Cut(parent, "/"); top != "." && top != filepath.Dir(provision.RecordFile) {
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
	if err != nil {
		return err
	}
	return reportChangedFiles(c.Directory, changed)
}

func reportChangedFiles(directory string, paths []string) error {
	printChangedFiles(directory, paths)
	return provision.ConfirmReported(directory)
}
