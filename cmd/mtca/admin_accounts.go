package main

import (
	"context"
	"fmt"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/frontend"
)

type accountChangeFlags struct {
	nodeFlags
	Account accountFlag `required:"" placeholder:"URL" help:"The URL or ID of the account."`
	Comment string      `placeholder:"TEXT" help:"The reason, for the audit trail."`
}

// changeAccount prints the message for a change or for none, with the account's URL.
func (f *accountChangeFlags) changeAccount(
	ctx context.Context, operation admin.Operation[frontend.AccountRequest, frontend.AccountChange], changedFormat, unchangedFormat string,
) error {
	change, err := callOperation(ctx, f.nodeFlags, operation, &frontend.AccountRequest{Account: f.Account.String(), Comment: f.Comment})
	if err != nil {
		return err
	}
	if change.IsChanged {
		fmt.Printf(changedFormat, change.URL)
	} else {
		fmt.Printf(unchangedFormat, change.URL)
	}
	return nil
}

type suspendAccountCommand struct{ accountChangeFlags }

func (suspendAccountCommand) Help() string {
	return `When the command returns, every frontend refuses the account, also for its orders in progress. Its certificates
stay valid until you revoke them. The node is any frontend. See docs/incidents.md.

Example:
  mtca admin suspend-account --config /etc/mtca/frontend-1/node.toml --account https://acme.example.com/account/AAAx0v1CkqS3bW9Z`
}

func (c *suspendAccountCommand) Run(ctx context.Context) error {
	return c.changeAccount(ctx, frontend.SuspendAccount, "Suspended %s.\n", "%s was already suspended.\n")
}

type resumeAccountCommand struct{ accountChangeFlags }

func (resumeAccountCommand) Help() string {
	return `The account can continue the orders that have not expired. The node is any frontend.

Example:
  mtca admin resume-account --config /etc/mtca/frontend-1/node.toml --account https://acme.example.com/account/AAAx0v1CkqS3bW9Z`
}

func (c *resumeAccountCommand) Run(ctx context.Context) error {
	return c.changeAccount(ctx, frontend.ResumeAccount, "Lifted the suspension of %s.\n", "%s was not suspended.\n")
}
