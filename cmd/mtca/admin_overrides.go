package main

import (
	"context"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"fmt"
	"os"
	"text/tabwriter"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/frontend"
)

type overrideFlags struct {
	nodeFlags
	Limit   string `required:"" placeholder:"NAME" help:"The key under [rate_limits], which a rateLimited problem names too."`
	Subject string `required:"" placeholder:"TEXT" help:"The address, account URL, domain or names, as a rateLimited problem quotes them."`
}

type setOverrideCommand struct {
	overrideFlags
	Count   int64  `required:"" placeholder:"N" help:"The number of events in the limit's period."`
	Comment string `placeholder:"TEXT" help:"The reason, which list-overrides shows."`
}

func (setOverrideCommand) Help() string {
	return `The override is stored in the first shard, and takes precedence over the cluster file. The node is any frontend.
See docs/incidents.md.

Example:
  mtca admin set-override --config /etc/mtca/frontend-1/node.toml --limit certificates_per_domain --subject example.com --count 5000`
}

func (c *setOverrideCommand) Run(ctx context.Context) error {
	request := &frontend.OverrideRequest{Limit: c.Limit, Subject: c.Subject, Count: c.Count, Comment: c.Comment}
	if _, err := callOperation(ctx, c.nodeFlags, frontend.SetOverride, request); err != nil {
		return err
	}
	fmt.Printf("%s is now %d for %s. The other frontends follow within 2 s.\n", c.Limit, c.Count, c.Subject)
	return nil
}

type removeOverrideCommand struct{ overrideFlags }

func (removeOverrideCommand) Help() string {
	return `The cluster file applies again. The node is any frontend.

Example:
  mtca admin remove-override --config /etc/mtca/frontend-1/node.toml --limit certificates_per_domain --subject example.com`
}

func (c *removeOverrideCommand) Run(ctx context.Context) error {
	if _, err := callOperation(ctx, c.nodeFlags, frontend.RemoveOverride, &frontend.OverrideRequest{Limit: c.Limit, Subject: c.Subject}); err != nil {
		return err
	}
	fmt.Printf("Removed the override of %s for %s. The other frontends follow within 2 s.\n", c.Limit, c.Subject)
	return nil
}

type listOverridesCommand struct {
	nodeFlags
	JSON bool `help:"Print JSON."`
}

func (listOverridesCommand) Help() string {
	return `The list omits the overrides in the cluster file. The node is any frontend.

Example:
  mtca admin list-overrides --config /etc/mtca/frontend-1/node.toml`
}

func (c *listOverridesCommand) Run(ctx context.Context) error {
	list, err := callOperation(ctx, c.nodeFlags, frontend.ListOverrides, &admin.Empty{})
	if err != nil {
		return err
	}
	if c.JSON {
		return json.MarshalEncode(jsontext.NewEncoder(os.Stdout, jsontext.WithIndent("  ")), list)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "LIMIT\tSUBJECT\tCOUNT\tCOMMENT")
	for _, override := range list.Overrides {
		fmt.Fprintf(table, "%s\t%s\t%d\t%q\n", override.Limit, override.Subject, override.Count, override.Comment)
	}
	return table.Flush()
}
