package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/frontend"
	"heliotrope.example/mtca/mtc"
)

// adminCommand lists the operations on one node.
type adminCommand struct {
	Reload           reloadCommand           `cmd:"" help:"Make a node read its configuration and TLS certificates again."`
	RotateTLS        rotateTLSCommand        `cmd:"" name:"rotate-tls" help:"Replace the internal TLS certificates in the output directory of mtca init."`
	Evidence         evidenceCommand         `cmd:"" help:"Show the validation evidence of one certificate."`
	Audit            auditCommand            `cmd:"" help:"Search or export the audit trail."`
	Revoke           revokeCommand           `cmd:"" help:"Revoke certificates by serial number."`
	RevokeRange      revokeRangeCommand      `cmd:"" help:"Revoke a range of serial numbers."`
	SetRenewalWindow setRenewalWindowCommand `cmd:"" help:"Move the suggested renewal window of a range of serial numbers."`
	Incident         incidentCommand         `cmd:"" help:"Replace and then revoke a set of certificates."`
	SetLimit         setLimitCommand         `cmd:"" help:"Give one account, domain or address its own rate limit."`
	RemoveLimit      removeLimitCommand      `cmd:"" help:"Remove a rate limit of set-limit."`
	Block            blockCommand            `cmd:"" help:"Stop issuing for names or keys."`
	Unblock          unblockCommand          `cmd:"" help:"Remove names or keys of block."`
	ListRules        listRulesCommand        `cmd:"" help:"List what set-limit and block have stored."`
	SuspendAccount   suspendAccountCommand   `cmd:"" help:"Reject all requests of an account."`
	ResumeAccount    resumeAccountCommand    `cmd:"" help:"End the suspension of an account."`
	ListFailingNames listFailingNamesCommand `cmd:"" help:"List the names that an account fails to validate, and which are paused."`
	ResumeNames      resumeNamesCommand      `cmd:"" help:"Resume the paused names of an account."`
	SetShares        setSharesCommand        `cmd:"" help:"Divide the names among the active CAs."`
	ListShares       listSharesCommand       `cmd:"" help:"List the CAs with their states and shares."`
	NextLog          nextLogCommand          `cmd:"" help:"Close the current log and continue with the next log number."`
	Recover          recoverCommand          `cmd:"" help:"Let a shard or the sequencer continue after it and its WAL archive have lost data."`
	CheckStorage     checkStorageCommand     `cmd:"" help:"Verify the data directory of a stopped node."`
	OverrideFloor    overrideFloorCommand    `cmd:"" help:"Let a restarted mirror continue without proof that its disk is current."`
	DiscardPending   discardPendingCommand   `cmd:"" help:"Return a mirror that is locked onto an abandoned branch to its last cosigned checkpoint."`
}

func (adminCommand) Help() string {
	return `Run these commands on the node's own machine, as a user who can read its admin token.

Example:
  mtca admin reload --config /etc/mtca/frontend-1/node.toml`
}

// nodeFlags selects the node of an admin command.
type nodeFlags struct {
	Config string            `required:"" placeholder:"FILE" help:"The node file of the node."`
	CA     mtc.TrustAnchorID `name:"ca" placeholder:"ID" help:"The CA that the command concerns. With several CAs, evidence, audit --serial and the commands for a sequencer replica require it."`
}

// checkCA keeps a serial number or log number of one CA from reaching the sequencer of another.
func (f nodeFlags) checkCA(operation string) error {
	settings, err := config.LoadNode(f.Config)
	switch isForReplica := err == nil && settings.Role == config.RoleSequencer && operation != string(nodeapi.Reload); {
	case operation == string(frontend.LookUpEvidence) || !isForReplica && f.CA == "": // The running node does not depend on its files.
		return nil
	case !isForReplica:
		return cmp.Or[error](err, usageError{errors.New("--ca applies only to evidence, audit and the commands for a sequencer replica")})
	}
	if id := settings.GetCA().ID.TrustAnchorID; f.CA != id && (f.CA != "" || len(settings.Cluster.ListActiveCAs()) > 1) {
		return usageError{fmt.Errorf("%s belongs to CA %v, and each CA has its own serial numbers and logs; pass --ca %[2]v, or use a replica of the intended CA", settings.Name, id)}
	}
	return nil
}

// callOperation runs operation on the running node that flags select.
func callOperation[Request, Reply any](
	ctx context.Context, flags nodeFlags, operation admin.Operation[Request, Reply], request *Request,
) (*Reply, error) {
	if err := flags.checkCA(string(operation)); err != nil {
		return nil, err
	}
	client, err := config.NewAdminClient(flags.Config)
	if err != nil {
		return nil, err
	}
	return operation.Call(ctx, client, request)
}

type reloadCommand struct{ nodeFlags }

func (reloadCommand) Help() string {
	return `It prints the changed keys that need a restart. After an error the node keeps its previous configuration.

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
