package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

type snapshotCommand struct {
	trustFlag
	logURLFlag
	Out          string `required:"" placeholder:"FILE" help:"Snapshot file to create or update."`
	MaxLandmarks uint16 `default:"4096" help:"Most landmarks to keep. The newest are left out."`
	JSON         bool   `help:"Print the summary as JSON."`
}

func (*snapshotCommand) Help() string {
	return `Accepts a landmark only if it belongs to a checkpoint that the CA and a quorum of mirrors signed, and that checkpoint extends the existing snapshot. Also stores all revocations, from a current list that the CA signed. After a failure the file is unchanged.

Example:

	mtca snapshot --trust trust.json --log-url http://127.0.0.1:14100/1 --out snapshot.json`
}

// logURLFlag holds the flags of the commands that read from the CA.
type logURLFlag struct {
	LogURL  string `name:"log-url" placeholder:"URL" help:"URL of the CA's log, such as https://ca.example/1. Default: from the CA certificate."`
	Contact string `placeholder:"EMAIL" help:"Your email address or URL, for the User-Agent header. Some mirrors limit clients without one."`
}

// newLogClient returns the client for --log-url, or else for a log under the CA certificate's prefix URL.
func (f logURLFlag) newLogClient(ca *mtc.CA, defaultLogNumber uint16) (*logclient.Client, error) {
	if f.LogURL == "" {
		if len(ca.PrefixURLs) == 0 {
			return nil, usageError{errors.New("--log-url is required, because the CA certificate has no prefix URL")}
		}
		f.LogURL = fmt.Sprintf("%s/%d", ca.PrefixURLs[0], defaultLogNumber)
	}
	return f.newClientForURL(f.LogURL)
}

func (f logURLFlag) newClientForURL(logURL string) (*logclient.Client, error) {
	client, err := logclient.New(logURL, nil)
	if err == nil {
		client, err = client.WithContact(f.Contact)
	}
	if err != nil {
		return nil, usageError{err}
	}
	return client, nil
}

func (c *snapshotCommand) Run(ctx context.Context) error {
	policy, err := c.loadPolicy()
	if err != nil {
		return err
	}
	previous, err := c.loadPrevious()
	if err != nil {
		return fmt.Errorf("%w; not overwriting it", err)
	}
	logNumber := policy.CA().MinSerial.LogNumber()
	if previous != nil && len(previous.Logs) > 0 && previous.CAID == policy.CA().ID {
		logNumber = previous.Logs[len(previous.Logs)-1].LogNumber
	}
	client, err := c.newLogClient(policy.CA(), logNumber)
	if err != nil {
		return err
	}
	snapshot, err := client.UpdateSnapshot(ctx, policy, previous, logclient.SnapshotOptions{
		MaxLandmarks: int(c.MaxLandmarks),
		OnSkippedLog: func(logNumber uint16, err error) {
			fmt.Fprintf(os.Stderr, "mtca: warning: log %d is not updated: %v\n", logNumber, err)
		},
		OnChangedLandmarks: func(logNumber uint16, err error) {
			fmt.Fprintf(os.Stderr, "mtca: warning: replacing the landmarks of log %d: %v\n", logNumber, err)
		},
	})
	if err != nil {
		return err
	}
	data, err := snapshot.Marshal()
	if err != nil {
		return err
	}
	if err := durablefile.Write(c.Out, data, 0o644); err != nil {
		return err
	}
	return c.printSummary(snapshot)
}

// loadPrevious returns nil if the output file is absent or empty.
func (c *snapshotCommand) loadPrevious() (*verify.Snapshot, error) {
	previous, err := inputfile.LoadWithLimit(c.Out, verify.MaxSnapshotSize, func(data []byte) (*verify.Snapshot, error) {
		if len(data) == 0 {
			return nil, nil
		}
		return verify.ParseSnapshot(data)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return previous, err
}

func (c *snapshotCommand) printSummary(snapshot *verify.Snapshot) error {
	if c.JSON {
		return printJSONLine(struct {
			File               string            `json:"file"`
			Logs               []verify.LogState `json:"logs"`
			SubtreeCount       int               `json:"subtree_count"`
			RevokedRangeCount  int               `json:"revoked_range_count"`
			RevokedSerialCount uint64            `json:"revoked_serial_count"`
			RevocationTime     time.Time         `json:"revocation_time"`
		}{c.Out, snapshot.Logs, len(snapshot.Subtrees), len(snapshot.Revoked), snapshot.Revocations.Serials.Len(), snapshot.Revocations.Time})
	}
	for _, log := range snapshot.Logs {
		fmt.Printf("log %d: verified checkpoint of size %d with root %v\n", log.LogNumber, log.Size, log.Root)
	}
	for _, successor := range snapshot.Successors {
		fmt.Printf("successor CA %v: %d landmark subtrees in %d logs\n", successor.CAID, len(successor.Subtrees), len(successor.Logs))
	}
	_, err := fmt.Printf("%s: %d landmark subtrees (%d bytes of hashes), %d revoked ranges and %d revoked certificates as of %s\n",
		escapeText(c.Out), len(snapshot.Subtrees), len(snapshot.Subtrees)*mtc.HashSize, len(snapshot.Revoked),
		snapshot.Revocations.Serials.Len(), snapshot.Revocations.Time.Format(time.RFC3339))
	return err
}
