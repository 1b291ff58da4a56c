package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/certrequest"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/inspect"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// maxSerialFileSize is enough for 50 million lines in any format without text.
const maxSerialFileSize = 1 << 30

// selectionFlags selects the certificates of an incident.
type selectionFlags struct {
	SerialsFile   string    `placeholder:"FILE" help:"A file with one serial number on each line. A comment starts with #."`
	Account       []string  `sep:"none" placeholder:"URL" help:"The account that ordered it, by its URL or ID; repeatable."`
	Domain        []string  `sep:"none" placeholder:"NAME" help:"A name or address of the certificate, a parent domain of one, or a name that its wildcard covers; repeatable."`
	Method        []string  `sep:"none" enum:"http-01,dns-01,tls-alpn-01,dns-account-01,dns-persist-01" placeholder:"METHOD" help:"The validation method of one of its names: one of ${enum}; repeatable."`
	IssuedFrom    time.Time `placeholder:"RFC3339" help:"The earliest time of the order's finalization, which is an hour after notBefore."`
	IssuedBefore  time.Time `placeholder:"RFC3339" help:"The exclusive end of that time."`
	UnknownOrigin string    `default:"fail" enum:"fail,include,exclude" help:"What --account and --method do with a certificate whose issuance record is missing: one of ${enum}."`
	SkipBacklog   bool      `help:"Do not wait for the shards' finalized orders. Those that are not in the log yet get certificates outside the incident."`
}

func (f *selectionFlags) checkSelection() error {
	hasCriteria := len(f.Account)+len(f.Domain)+len(f.Method) > 0 || !f.IssuedFrom.IsZero() || !f.IssuedBefore.IsZero()
	if hasCriteria == (f.SerialsFile != "") {
		return errors.New("expected either --serials-file, or any of --account, --domain, --method, --issued-from and --issued-before")
	}
	if !f.IssuedBefore.IsZero() && !f.IssuedFrom.Before(f.IssuedBefore) {
		return fmt.Errorf("--issued-from (%s) is not before --issued-before (%s)", formatTime(f.IssuedFrom), formatTime(f.IssuedBefore))
	}
	_, err := f.buildSelector()
	return err
}

func (f *selectionFlags) buildSelector() (selector sequenceradmin.Selector, err error) {
	for _, text := range f.Account {
		account, err := shardapi.ParseAccountReference(text)
		if err != nil {
			return selector, fmt.Errorf("--account: %w", err)
		}
		selector.Accounts = append(selector.Accounts, account)
	}
	if selector.Query.Domains, err = certrequest.NormalizeNames(f.Domain); err != nil {
		return selector, fmt.Errorf("--domain: %w", err)
	}
	for _, method := range f.Method {
		selector.Methods = append(selector.Methods, acme.ChallengeType(method))
	}
	if !f.IssuedFrom.IsZero() {
		selector.Query.IssuedFrom = f.IssuedFrom.Add(-profile.Backdate).Unix()
	}
	if !f.IssuedBefore.IsZero() {
		selector.Query.IssuedBefore = max(f.IssuedBefore.Add(time.Second-1-profile.Backdate).Unix(), 1)
	}
	return selector, nil
}

// selectCertificates returns an error instead of an empty set.
func (f *selectionFlags) selectCertificates(ctx context.Context, node nodeFlags) (serials *verify.SerialSet, err error) {
	list, err := f.fetchLogs(ctx, node)
	if err != nil {
		return nil, err
	}
	if f.SerialsFile != "" {
		serials, err = loadSerialFile(f.SerialsFile, list.Logs)
	} else {
		serials, err = f.searchLogs(ctx, node, list.Logs)
	}
	if err == nil && serials.Len() == 0 {
		err = errors.New("the selection has no valid certificate")
	}
	return serials, err
}

// fetchLogs waits for the orders that a search would otherwise omit.
func (f *selectionFlags) fetchLogs(ctx context.Context, node nodeFlags) (*sequenceradmin.LogList, error) {
	if f.SerialsFile != "" || f.SkipBacklog {
		return callOperation(ctx, node, sequenceradmin.ListLogs, &admin.Empty{})
	}
	list, err := callOperation(ctx, node, sequenceradmin.AwaitBacklogs, &sequenceradmin.BacklogRequest{NeedsOrigins: len(f.Account)+len(f.Method) > 0})
	if err != nil {
		return nil, fmt.Errorf("the selection could omit orders that are being issued; repeat the command, or add --skip-backlog and create another incident later: %w", err)
	}
	return list, nil
}

// loadSerialFile omits the certificates that expired days ago.
func loadSerialFile(path string, logs []sequenceradmin.LogSummary) (*verify.SerialSet, error) {
	return inputfile.LoadWithLimit(path, maxSerialFileSize, func(data []byte) (*verify.SerialSet, error) {
		serials, expiredCount := new(verify.SerialSet), 0
		err := inspect.VisitSerialFile(data, func(serial mtc.Serial) error {
			switch logIndex := int(serial.LogNumber()) - 1; {
			case logIndex >= len(logs) || serial.Index() >= logs[logIndex].LoggedSize:
				return fmt.Errorf("%s is not a certified entry of this CA, and none that awaits certification", serial.Describe())
			case serial.Index() < logs[logIndex].ExpiredSize:
				expiredCount++
			default:
				serials.Add(serial)
			}
			return nil
		})
		if err == nil && expiredCount > 0 {
			fmt.Fprintf(os.Stderr, "%d lines of %s name certificates that expired over 3 days ago. They are omitted.\n", expiredCount, path)
		}
		return serials, err
	})
}

func (f *selectionFlags) searchLogs(ctx context.Context, node nodeFlags, logs []sequenceradmin.LogSummary) (*verify.SerialSet, error) {
	selector, err := f.buildSelector()
	if err != nil {
		return nil, err
	}
	serials, unknownCount := new(verify.SerialSet), 0
	pages := sequenceradmin.ListPages(logs, mtc.SerialRange{End: ^mtc.Serial(0)})
	progress := sequenceradmin.NewPageProgress(newProgressReporter("Searching", "entries"), pages)
	err = sequenceradmin.VisitPages(ctx, pages, progress, func(ctx context.Context, page mtc.SerialRange) (*sequenceradmin.Selection, error) {
		request := selector
		request.Query.Start, request.Query.End = page.Start, page.End
		return callOperation(ctx, node, sequenceradmin.SelectCertificates, &request)
	}, func(selection *sequenceradmin.Selection) {
		if unknownCount += len(selection.UnknownSerials); f.UnknownOrigin == "include" {
			selection.Serials = append(selection.Serials, selection.UnknownSerials...)
		}
		for _, serial := range selection.Serials {
			serials.Add(serial)
		}
	})
	if err != nil || unknownCount == 0 {
		return serials, err
	}
	if f.UnknownOrigin == "fail" {
		return nil, fmt.Errorf("no shard has the issuance records of %d certificates, so their accounts and methods are unknown; "+
			"repeat the command if they were just issued, or set --unknown-origin to include or exclude", unknownCount)
	}
	fmt.Fprintf(os.Stderr, "%d certificates without an issuance record are %sd.\n", unknownCount, f.UnknownOrigin)
	return serials, nil
}

// printSerials writes a file for --serials-file to the standard output.
func printSerials(serials iter.Seq[mtc.Serial]) error {
	output := bufio.NewWriter(os.Stdout)
	for serial := range serials {
		if _, err := fmt.Fprintln(output, serial.Format()); err != nil {
			return err
		}
	}
	return output.Flush()
}
