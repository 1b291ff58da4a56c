package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"text/tabwriter"

	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/inspect"
	"heliotrope.example/mtca/verify"
)

type inspectCommand struct {
	Trust *string `placeholder:"FILE" help:"Trust configuration. With it, each signature is checked and marked."`
	logURLFlag
	Index *uint64  `placeholder:"N" help:"Fetch and print the log entry with this index. Needs --trust."`
	JSON  bool     `help:"Print one JSON object per item."`
	Files []string `arg:"" optional:"" name:"FILE" help:"Certificate, CA certificate, CRL, log entry, checkpoint or fork evidence."`
}

func (*inspectCommand) Help() string {
	return `Prints contents. To decide whether a certificate is valid, use "mtca verify".

Examples:

	mtca inspect standalone.pem
	curl -s http://127.0.0.1:14100/1/checkpoint | mtca inspect --trust trust.json /dev/stdin
	mtca inspect --trust trust.json --log-url http://127.0.0.1:14100/1 --index 42`
}

func (c *inspectCommand) Run(ctx context.Context) (err error) {
	if (c.Index == nil) == (len(c.Files) == 0) || (c.Index != nil && c.Trust == nil) {
		return usageError{errors.New("expected either files, or --index with --trust")}
	}
	var inspector inspect.Inspector
	if c.Trust != nil {
		if inspector.Policy, err = (trustFlag{*c.Trust}).loadPolicy(); err != nil {
			return err
		}
	}
	if c.Index != nil {
		return c.inspectLogEntry(ctx, inspector.Policy)
	}
	for _, path := range c.Files {
		items, err := inputfile.Load(path, inspector.DescribeFile)
		if err != nil {
			return err
		}
		if err := c.printItems(items...); err != nil {
			return err
		}
	}
	return nil
}

func (c *inspectCommand) inspectLogEntry(ctx context.Context, policy *verify.Policy) error {
	client, err := c.newLogClient(policy.CA(), policy.CA().MinSerial.LogNumber())
	if err != nil {
		return err
	}
	tree, err := client.FetchTree(ctx, policy)
	if err != nil {
		return err
	}
	entry, err := tree.ReadEntry(ctx, *c.Index)
	if err != nil {
		return err
	}
	item, err := inspect.DescribeEntry(entry)
	if err != nil {
		return err
	}
	return c.printItems(item)
}

func (c *inspectCommand) printItems(items ...inspect.Item) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, item := range items {
		if c.JSON {
			if err := printJSONLine(item); err != nil {
				return err
			}
			continue
		}
		for _, field := range item {
			label := field.Label + ":"
			for _, line := range field.FormatLines() {
				fmt.Fprintf(table, "%s\t%s\n", label, escapeText(line))
				label = ""
			}
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}
