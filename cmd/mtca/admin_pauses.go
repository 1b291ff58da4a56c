package main

import (
	"context"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"heliotrope.example/mtca/internal/frontend"
)

type nameSelectionFlags struct {
	nodeFlags
	Account string   `required:"" placeholder:"ACCOUNT" help:"The URL or ID of the account."`
	Name    []string `sep:"none" placeholder:"NAME" help:"Only this name, wildcard or IP address. Repeatable."`
}

func (f *nameSelectionFlags) getSelection() *frontend.NameSelection {
	return &frontend.NameSelection{Account: f.Account, Names: f.Name}
}

func printFailingNames(list *frontend.FailingNameList) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tDAYS\tFIRST\tLAST\tPAUSED UNTIL")
	for _, name := range list.Names {
		pauseEnd := "not paused"
		if !name.PausedUntil.IsZero() {
			pauseEnd = name.PausedUntil.Format(time.RFC3339)
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\n", escapeText(name.Name), name.DayCount, name.FirstTime.Format(time.DateOnly), name.LastTime.Format(time.DateOnly), pauseEnd)
	}
	return table.Flush()
}

type listFailingNamesCommand struct {
	nameSelectionFlags
	JSON bool `help:"Print JSON."`
}

func (listFailingNamesCommand) Help() string {
	return formatRoutineHelp("It shows on how many days each has failed since its last success.", "list-failing-names --account AAAx0v1CkqS3bW9Z")
}

func (c *listFailingNamesCommand) Run(ctx context.Context) error {
	list, err := callOperation(ctx, c.nodeFlags, frontend.ListFailingNames, c.getSelection())
	if err != nil {
		return err
	}
	if c.JSON {
		return json.MarshalEncode(jsontext.NewEncoder(os.Stdout, jsontext.WithIndent("  ")), list)
	}
	return printFailingNames(list)
}

type resumeNamesCommand struct{ nameSelectionFlags }

func (resumeNamesCommand) Help() string {
	return formatRoutineHelp("Their counts of days start at zero.", "resume-names --account AAAx0v1CkqS3bW9Z --name www.example.com")
}

func (c *resumeNamesCommand) Run(ctx context.Context) error {
	list, err := callOperation(ctx, c.nodeFlags, frontend.ResumeNames, c.getSelection())
	if err != nil {
		return err
	}
	if len(list.Names) == 0 {
		_, err = fmt.Printf("%s has no failing names.\n", list.URL)
		return err
	}
	fmt.Printf("Resumed these names of %s:\n", list.URL)
	return printFailingNames(list)
}
