package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/node/nodeapi"
)

// adminCommand lists the operations on one node.
type adminCommand struct {
	Reload           reloadCommand           `cmd:"" help:"Make a node read its configuration and TLS certificates again."`
	RotateTLS        rotateTLSCommand        `cmd:"" name:"rotate-tls" help:"Replace the internal TLS certificates in the output directory of mtca init."`
	Audit            auditCommand            `cmd:"" help:"Search or export the audit trail."`
	ArchiveAudit     archiveAuditCommand     `cmd:"" help:"Move the audit trail to object storage now."`
	CopyAudit        copyAuditCommand        `cmd:"" help:"Copy the audit trail of a retiring shard to another shard."`
	Evidence         evidenceCommand         `cmd:"" help:"Show the validation evidence of one certificate."`
	Revoke           revokeCommand           `cmd:"" help:"Revoke certificates by serial number, account or name."`
	RevokeRange      revokeRangeCommand      `cmd:"" help:"Revoke a range of serial numbers."`
	SuspendAccount   suspendAccountCommand   `cmd:"" help:"Refuse every request of an account."`
	ResumeAccount    resumeAccountCommand    `cmd:"" help:"Lift the suspension of an account."`
	SetOverride      setOverrideCommand      `cmd:"" help:"Override a rate limit for one subject, on all frontends."`
	RemoveOverride   removeOverrideCommand   `cmd:"" help:"Remove an override of set-override."`
	ListOverrides    listOverridesCommand    `cmd:"" help:"List the overrides of set-override."`
	SetRenewalWindow setRenewalWindowCommand `cmd:"" help:"Move the suggested renewal window of a range of serial numbers."`
	NextLog          nextLogCommand          `cmd:"" help:"Close the current log and continue with the next log number."`
	NextCA           nextCACommand           `cmd:"" name:"next-ca" help:"Let a successor with a new key take over the issuance."`
	RestoreBackup    restoreBackupCommand    `cmd:"" help:"Restore a stopped replica of a shard or of the sequencer from the continuous backup."`
	RestoreLog       restoreLogCommand       `cmd:"" help:"Restore a sequencer that has halted after a rollback, from a mirror and a reader."`
	MoveShard        moveShardCommand        `cmd:"" help:"Move the accounts and issuance records of a shard to its successor."`
	CheckStorage     checkStorageCommand     `cmd:"" help:"Verify the data directory of a stopped node."`
	OverrideFloor    overrideFloorCommand    `cmd:"" help:"Let a restarted replica or mirror continue without proof that its disk is current."`
	DiscardPending   discardPendingCommand   `cmd:"" help:"Return a mirror that is locked onto an abandoned branch to its last cosigned checkpoint."`
}

func (adminCommand) Help() string {
	return `Run these commands on the node's own machine, as a user who can read its admin token.

Example:
  mtca admin reload --config /etc/mtca/frontend-1/node.toml`
}

// nodeFlags selects the node of an admin command.
type nodeFlags struct {
	Config string `required:"" placeholder:"FILE" help:"The node file of the node."`
}

// callOperation runs operation on the running node that flags select.
func callOperation[Request, Reply any](
	ctx context.Context, flags nodeFlags, operation admin.Operation[Request, Reply], request *Request,
) (*Reply, error) {
	client, err := nodeapi.NewAdminClient(flags.Config)
	if err != nil {
		return nil, err
	}
	return operation.Call(ctx, client, request)
}

type reloadCommand struct{ nodeFlags }

func (reloadCommand) Help() string {
	return `It prints the changed keys that need a restart. After an error the node keeps its previous configuration,
and a frontend whose policy files have changed stops issuing until a reload succeeds.

Example:
  mtca admin reload --config /etc/mtca/frontend-1/node.toml`
}

func (c *reloadCommand) Run(ctx context.Context) error {
	reply, err := callOperation(ctx, c.nodeFlags, nodeapi.Reload, &admin.Empty{})
	if err != nil {
		return err
	}
	fmt.Println("Reloaded.")
	if len(reply.RestartKeys) > 0 {
		fmt.Printf("These changed keys take effect at the next restart: %s\n", strings.Join(reply.RestartKeys, ", "))
	}
	return nil
}

type overrideFloorCommand struct {
	nodeFlags
	AcceptDataLoss bool `help:"Confirm that whatever only the unreachable nodes or the lost disks hold may be lost."`
}

func (overrideFloorCommand) Help() string {
	return `A restarted node cannot tell whether its disk is old, so it waits for its peers, and so does a group that has lost
most of its disks. Use this command only when those peers or disks are lost for good, and read docs/runbook.md first.

Example:
  mtca admin override-floor --config /etc/mtca/shard-1-2/node.toml --accept-data-loss`
}

func (c *overrideFloorCommand) Run(ctx context.Context) error {
	if !c.AcceptDataLoss {
		return usageError{errors.New("override-floor can lose acknowledged writes; confirm it with --accept-data-loss")}
	}
	if _, err := callOperation(ctx, c.nodeFlags, nodeapi.OverrideFloor, &admin.Empty{}); err != nil {
		return err
	}
	fmt.Println("The node no longer waits for its peers.")
	return nil
}
