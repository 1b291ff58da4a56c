package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
)

type recoverCommand struct {
	nodeFlags
	Without      []string `placeholder:"NODE" help:"On the sequencer: continue without this reader or mirror, such as reader-2, mirror-4 or a mirror's ID. May be repeated."`
	CloseLog     uint16   `placeholder:"LOG" help:"On the sequencer: close this log although the sequencer has not halted, because the mirrors refuse it for good."`
	DismissClaim bool     `help:"On the sequencer: continue the log after a halt for a mirror's unsigned pending size, which you know to be false."`
	UntilIndex   uint64   `placeholder:"INDEX" help:"Discard the Raft entries after this index, because the next one halts every replica."`
	confirmationFlag
}

func (recoverCommand) Help() string {
	return `A group that restarts with old or empty disks returns from its WAL archive by itself. Run this command on a replica only
if its status asks for it, and read docs/operation/recovery.md first. It states what will be lost, and changes nothing before your
confirmation or if it refuses. Repeat it after an interruption.

Example:
  mtca admin recover --config /etc/mtca/sequencer-1/node.toml --without mirror-4`
}

func (c *recoverCommand) Run(ctx context.Context) error {
	request := &nodeapi.RecoveryRequest{UntilIndex: c.UntilIndex, Sequencer: sequencerapi.RecoveryRequest{OmittedNodes: c.Without, CloseLog: c.CloseLog, DismissClaim: c.DismissClaim}}
	reply, err := callOperation(ctx, c.nodeFlags, nodeapi.PlanRecovery, request)
	if err != nil {
		return err
	}
	if len(reply.Sentences) > 0 {
		if err := c.confirmAction(ctx, strings.Join(reply.Sentences, "\n")); err != nil {
			return err
		}
		fmt.Fprintln(os.Stderr, "Recovering. The log of the node reports the progress.")
		if reply, err = callOperation(ctx, c.nodeFlags, nodeapi.Recover, request); err != nil {
			return err
		}
	}
	fmt.Println(cmp.Or(strings.Join(reply.Sentences, "\n"), "The group needs no recovery. Nothing was changed."))
	return nil
}
