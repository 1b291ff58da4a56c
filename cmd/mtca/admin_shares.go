package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/frontend"
	"heliotrope.example/mtca/mtc"
)

type setSharesCommand struct {
	nodeFlags
	Force  bool     `help:"Give a CA its first share although it, or a node that must know it, is not ready."`
	Shares []string `arg:"" name:"ID=PERCENT" help:"The percentage of the names for each CA, 100 in all. A CA that is omitted gets none."`
}

func (setSharesCommand) Help() string {
	return `It returns once every frontend applies the shares. The node is any frontend. See docs/operation/keys.md.

Example:
  mtca admin set-shares --config /etc/mtca/frontend-1/node.toml 32473.1=90 32473.3=10`
}

func (c *setSharesCommand) Run(ctx context.Context) error {
	change := &frontend.ShareChange{SkipsCheck: c.Force}
	for _, text := range c.Shares {
		idText, percentText, _ := strings.Cut(text, "=")
		id, idError := mtc.ParseTrustAnchorID(idText)
		percent, percentError := strconv.Atoi(strings.TrimSuffix(percentText, "%"))
		if idError != nil || percentError != nil {
			return usageError{fmt.Errorf("%q is not a CA ID and a whole percentage, such as 32473.1=90", text)}
		}
		change.Shares = append(change.Shares, frontend.Share{CAID: id, Percent: percent})
	}
	list, err := callOperation(ctx, c.nodeFlags, frontend.SetShares, change)
	if err != nil {
		return err
	}
	fmt.Println("Every frontend applies these shares:")
	return printShares(list)
}

type listSharesCommand struct {
	nodeFlags
	JSON bool `help:"Print JSON."`
}

func (listSharesCommand) Help() string {
	return `The node is any frontend. See docs/operation/keys.md.

Example:
  mtca admin list-shares --config /etc/mtca/frontend-1/node.toml`
}

func (c *listSharesCommand) Run(ctx context.Context) error {
	list, err := callOperation(ctx, c.nodeFlags, frontend.ListShares, &admin.Empty{})
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSONLine(list)
	}
	return printShares(list)
}

func printShares(list *frontend.ShareList) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CA\tSTATE\tSHARE")
	for _, share := range list.Shares {
		fmt.Fprintf(table, "%v\t%s\t%d%%\n", share.CAID, share.State, share.Percent)
	}
	return table.Flush()
}
