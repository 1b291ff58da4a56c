package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/inspect"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/mtc"
)

// parallelCallCount is the number of the sequencer's cores that a search or a revocation may occupy.
const parallelCallCount = 4

// accountFlag is an account on the command line.
type accountFlag struct{ shardapi.AccountID }

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *accountFlag) UnmarshalText(text []byte) (err error) {
	f.AccountID, err = shardapi.ParseAccountReference(string(text))
	return err
}

// nameFlag is a DNS name, a wildcard name or an IP address on the command line, in the form that certificates hold.
type nameFlag string

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *nameFlag) UnmarshalText(text []byte) error {
	identifier, err := profile.ParseIdentifier(string(text))
	*f = nameFlag(identifier.Value)
	return err
}

// selectionFlags select certificates in one of four ways.
type selectionFlags struct {
	issuerFlag
	Serial      []serialFlag  `sep:"none" placeholder:"SERIAL" help:"The serial number of a certificate; repeatable."`
	SerialsFile string        `placeholder:"FILE" help:"A file with one serial number on each line. A comment starts with #."`
	Account     []accountFlag `sep:"none" placeholder:"URL" help:"The certificates that this account ordered, by its URL or ID; repeatable."`
	Name        []nameFlag    `sep:"none" placeholder:"NAME" help:"The certificates with exactly this DNS name, wildcard name or IP address; repeatable."`
	Subdomains  bool          `help:"With --name, also the certificates with a name or wildcard name below it."`
}

func (f *selectionFlags) checkSelection() error {
	if min(len(f.Serial), 1)+min(len(f.SerialsFile), 1)+min(len(f.Account), 1)+min(len(f.Name), 1) != 1 {
		return errors.New("give exactly one of --serial, --serials-file, --account and --name")
	}
	if f.CA != "" && len(f.Account)+len(f.Name) > 0 {
		return errors.New("--ca applies only to serial numbers; --account and --name select the certificates of all CAs")
	}
	if f.Subdomains && len(f.Name) == 0 {
		return errors.New("--subdomains requires --name")
	}
	return nil
}

type selection struct {
	serials []mtc.Serial // ascending and distinct
	// lineNumbers is set for a file.
	lineNumbers map[mtc.Serial]int
	// uncertifiedCount is the number of the accounts' entries that are missing from serials.
	uncertifiedCount int
}

func (s *selection) describeSerial(serial mtc.Serial) string {
	if s.lineNumbers != nil {
		return fmt.Sprintf("line %d: %s", s.lineNumbers[serial], serial.Describe())
	}
	return serial.Describe()
}

func (f *selectionFlags) selectCertificates(ctx context.Context, client *admin.Client) (selected *selection, err error) {
	selected = new(selection)
	switch {
	case f.SerialsFile != "":
		selected.lineNumbers, err = inputfile.Load(f.SerialsFile, f.parseSerialFile)
		selected.serials = slices.Collect(maps.Keys(selected.lineNumbers))
	case len(f.Name) > 0:
		selected.serials, err = f.searchNames(ctx, client)
	case len(f.Account) > 0:
		err = f.addAccounts(ctx, client, selected)
	default:
		for _, serial := range f.Serial {
			selected.serials = append(selected.serials, serial.Serial)
		}
	}
	slices.Sort(selected.serials)
	selected.serials = slices.Compact(selected.serials)
	return selected, err
}

// parseSerialFile is inspect.ParseSerialFile with the serial numbers of the cluster.
func (f *selectionFlags) parseSerialFile(data []byte) (map[mtc.Serial]int, error) {
	return inspect.ParseSerialFile(data, func(line string) (mtc.Serial, error) {
		given, err := config.ParseQualifiedSerial(line, inspect.ParseSerial)
		if err != nil {
			return 0, err
		}
		return f.convertSerial(given)
	})
}

func (f *selectionFlags) addAccounts(ctx context.Context, client *admin.Client, selected *selection) error {
	progress := newProgressLimiter()
	for _, account := range f.Account {
		for cursor := (&sequenceradmin.AccountCursor{Account: account.AccountID}); cursor != nil; {
			page, err := sequenceradmin.ListAccountSerials.Call(ctx, client, cursor)
			if err != nil {
				return err
			}
			selected.serials, cursor = append(selected.serials, page.Serials...), page.Next
			selected.uncertifiedCount += page.UncertifiedCount
			if progress.Allow() {
				fmt.Fprintf(os.Stderr, "Listing: %d certificates\n", len(selected.serials))
			}
		}
	}
	return nil
}

// searchNames reads the log itself, which unlike any index has every certificate, also after the loss of a shard.
func (f *selectionFlags) searchNames(ctx context.Context, client *admin.Client) ([]mtc.Serial, error) {
	list, err := sequenceradmin.ListLogs.Call(ctx, client, &admin.Empty{})
	if err != nil {
		return nil, err
	}
	var names []string
	for _, name := range f.Name {
		names = append(names, string(name))
	}
	search := func(ctx context.Context, first mtc.Serial) (*sequencerapi.NameSearchReply, error) {
		return sequenceradmin.SearchNames.Call(ctx, client, &sequencerapi.NameSearchRequest{First: first, Names: names, Subdomains: f.Subdomains})
	}
	var starts []mtc.Serial
	for index, log := range list.Logs {
		end, err := search(ctx, mtc.NewSerial(uint16(index+1), mtc.MaxTreeSize))
		if err != nil {
			return nil, err
		}
		for start := log.ExpiredSize; start < end.LogSize; start += sequencerapi.MaxSearchedEntries {
			starts = append(starts, mtc.NewSerial(uint16(index+1), start))
		}
	}
	return collectInParallel(ctx, "Searching", starts, func(ctx context.Context, first mtc.Serial) ([]mtc.Serial, error) {
		reply, err := search(ctx, first)
		if err != nil {
			return nil, err
		}
		return reply.Serials, nil
	})
}

// newProgressLimiter allows one line per second, from a second after the call.
func newProgressLimiter() *rate.Limiter {
	limiter := rate.NewLimiter(rate.Every(time.Second), 1)
	limiter.Allow()
	return limiter
}

// collectInParallel concatenates the results of call for all parts, and reports the progress of activity.
func collectInParallel[Part, Result any](
	ctx context.Context, activity string, parts []Part, call func(context.Context, Part) ([]Result, error),
) ([]Result, error) {
	results, progress := make([][]Result, len(parts)), newProgressLimiter()
	var finishedCount atomic.Int64
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(parallelCallCount)
	for i, part := range parts {
		calls.Go(func() (err error) {
			if results[i], err = call(ctx, part); err != nil {
				return err
			}
			if count := int(finishedCount.Add(1)); progress.Allow() || count == len(parts) && count > parallelCallCount {
				fmt.Fprintf(os.Stderr, "%s: %d%%\n", activity, 100*count/len(parts))
			}
			return nil
		})
	}
	err := calls.Wait()
	return slices.Concat(results...), err
}
