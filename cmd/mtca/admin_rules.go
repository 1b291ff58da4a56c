package main

import (
	"context"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend"
	"heliotrope.example/mtca/internal/frontend/quota"
)

// formatRoutineHelp returns the help of a command that runs on any frontend.
func formatRoutineHelp(text, example string) string {
	command, flags, _ := strings.Cut(example, " ")
	return fmt.Sprintf("%s The node is any frontend. See docs/operation/rules.md.\n\nExample:\n  mtca admin %s --config /etc/mtca/frontend-1/node.toml %s", text, command, flags)
}

func changeRules(ctx context.Context, flags nodeFlags, change *frontend.RuleChange) error {
	changed, err := callOperation(ctx, flags, frontend.ChangeRules, change)
	if err != nil {
		return err
	}
	if change.IsRemoval {
		fmt.Println("No frontend applies these rules any more:")
	} else {
		fmt.Println("Every frontend applies these rules:")
	}
	return printRules(changed.Rules)
}

func printRules(rules []shardapi.Rule) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "KIND\tSUBJECT\tCOUNT\tCOMMENT")
	for _, rule := range rules {
		count := ""
		if rule.Count > 0 {
			count = strconv.FormatInt(rule.Count, 10)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", rule.Kind, escapeText(rule.Subject), count, escapeText(rule.Comment))
	}
	return table.Flush()
}

type limitFlags struct {
	nodeFlags
	Limit   quota.Kind `required:"" placeholder:"NAME" help:"The key under [rate_limits], which a rateLimited problem names too."`
	Subject string     `required:"" placeholder:"TEXT" help:"The address, account, domain or names that the limit counts."`
}

func (f *limitFlags) changeLimit(ctx context.Context, count int64, comment string, isRemoval bool) error {
	if err := f.Limit.Check(); err != nil {
		return usageError{err}
	}
	rule := shardapi.Rule{Kind: string(f.Limit), Subject: f.Subject, Count: count, Comment: comment}
	return changeRules(ctx, f.nodeFlags, &frontend.RuleChange{Rules: []shardapi.Rule{rule}, IsRemoval: isRemoval})
}

type setLimitCommand struct {
	limitFlags
	Count   int64  `required:"" placeholder:"N" help:"The number of events in the limit's period."`
	Comment string `placeholder:"TEXT" help:"The reason, which list-rules shows."`
}

func (setLimitCommand) Help() string {
	return formatRoutineHelp("It takes precedence over the cluster file.", "set-limit --limit certificates_per_domain --subject example.com --count 5000")
}

func (c *setLimitCommand) Run(ctx context.Context) error {
	return c.changeLimit(ctx, c.Count, c.Comment, false)
}

type removeLimitCommand struct{ limitFlags }

func (removeLimitCommand) Help() string {
	return formatRoutineHelp("The cluster file applies again.", "remove-limit --limit certificates_per_domain --subject example.com")
}

func (c *removeLimitCommand) Run(ctx context.Context) error { return c.changeLimit(ctx, 0, "", true) }

type blockFlags struct {
	nodeFlags
	Name    []string `sep:"none" placeholder:"NAME" help:"A domain with its subdomains, an IP address or an IP range. Repeatable."`
	Key     []string `sep:"none" placeholder:"FILE" help:"A file of keys, as for mtca hash-keys. Repeatable."`
	KeyHash []string `sep:"none" placeholder:"HASH" help:"The SHA-256 of a SubjectPublicKeyInfo. Repeatable."`
}

func (f *blockFlags) changeBlocks(ctx context.Context, comment string, isRemoval bool) error {
	var fileHashes strings.Builder
	if printKeyHashes(&fileHashes, f.Key) != nil {
		return usageError{errors.New("nothing was changed, because --key names a file without a usable key")}
	}
	change := &frontend.RuleChange{IsRemoval: isRemoval}
	for _, name := range f.Name {
		change.Rules = append(change.Rules, shardapi.Rule{Kind: shardapi.RuleBlockedName, Subject: name, Comment: comment})
	}
	for _, hash := range append(strings.Fields(fileHashes.String()), f.KeyHash...) {
		change.Rules = append(change.Rules, shardapi.Rule{Kind: shardapi.RuleBlockedKey, Subject: hash, Comment: comment})
	}
	if len(change.Rules) == 0 {
		return usageError{errors.New("expected --name, --key or --key-hash")}
	}
	return changeRules(ctx, f.nodeFlags, change)
}

type blockCommand struct {
	blockFlags
	Comment string `placeholder:"TEXT" help:"The reason, which list-rules shows."`
}

func (blockCommand) Help() string {
	return formatRoutineHelp("It also ends the orders in progress, but revokes nothing.", "block --name example.com --key leaked.pem")
}

func (c *blockCommand) Run(ctx context.Context) error { return c.changeBlocks(ctx, c.Comment, false) }

type unblockCommand struct{ blockFlags }

func (unblockCommand) Help() string {
	return formatRoutineHelp("What the policy's files or a revocation have blocked stays blocked.", "unblock --name example.com")
}

func (c *unblockCommand) Run(ctx context.Context) error { return c.changeBlocks(ctx, "", true) }

type listRulesCommand struct {
	nodeFlags
	JSON bool `help:"Print JSON."`
}

func (listRulesCommand) Help() string {
	return formatRoutineHelp("It omits the cluster file's settings.", "list-rules --json")
}

func (c *listRulesCommand) Run(ctx context.Context) error {
	list, err := callOperation(ctx, c.nodeFlags, frontend.ListRules, &admin.Empty{})
	if err != nil {
		return err
	}
	if c.JSON {
		return json.MarshalEncode(jsontext.NewEncoder(os.Stdout, jsontext.WithIndent("  ")), list)
	}
	return printRules(list.Rules)
}

type suspensionFlags struct {
	nodeFlags
	Account string `required:"" placeholder:"ACCOUNT" help:"The URL or ID of the account."`
	Comment string `placeholder:"TEXT" help:"The reason, for the audit trail."`
}

func (f *suspensionFlags) setSuspended(ctx context.Context, isSuspended bool, changedFormat, unchangedFormat string) error {
	reply, err := callOperation(ctx, f.nodeFlags, frontend.SetSuspended, &frontend.SuspensionRequest{Account: f.Account, Suspended: isSuspended, Comment: f.Comment})
	if err != nil {
		return err
	}
	if !reply.IsChanged {
		changedFormat = unchangedFormat
	}
	_, err = fmt.Printf(changedFormat, reply.URL)
	return err
}

type suspendAccountCommand struct{ suspensionFlags }

func (suspendAccountCommand) Help() string {
	return formatRoutineHelp("Its certificates stay valid until you revoke them.", "suspend-account --account AAAx0v1CkqS3bW9Z")
}

func (c *suspendAccountCommand) Run(ctx context.Context) error {
	return c.setSuspended(ctx, true, "Suspended %s.\n", "%s was already suspended.\n")
}

type resumeAccountCommand struct{ suspensionFlags }

func (resumeAccountCommand) Help() string {
	return formatRoutineHelp("The account can continue its open orders.", "resume-account --account AAAx0v1CkqS3bW9Z")
}

func (c *resumeAccountCommand) Run(ctx context.Context) error {
	return c.setSuspended(ctx, false, "Ended the suspension of %s.\n", "%s was not suspended.\n")
}
