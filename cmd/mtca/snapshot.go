package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/useragent"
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
	return `Accepts a landmark only if it belongs to a checkpoint that the CA and a quorum of mirrors signed, and that checkpoint extends the existing snapshot. Also stores all revocations, from a current list that the CA signed. After a failure the file is unchanged. With several CAs, --log-url is that of the first and stays with it when it retires, and the parts of the CAs that did not fail are updated.

Example:

	mtca snapshot --trust trust.json --log-url http://127.0.0.1:14100/1 --out snapshot.json`
}

// logURLFlag contains the --log-url and --contact flags of the commands that read from the CA.
type logURLFlag struct {
	LogURL  string `name:"log-url" placeholder:"URL" help:"URL of the CA's log, such as https://ca.example/1. Default: from the CA certificate."`
	Contact string `env:"MTCA_CONTACT" placeholder:"ADDRESS" help:"Your email address or https URL, for the User-Agent. Some mirrors limit the rate of clients without one."`
}

// newLogClient returns the client for --log-url, or else for a log under the CA certificate's prefix URL.
func (f logURLFlag) newLogClient(ca *mtc.CA, defaultLogNumber uint16) (*logclient.Client, error) {
	if err := useragent.SetContact(f.Contact); err != nil {
		return nil, usageError{fmt.Errorf("--contact: %w", err)}
	}
	useragent.SetRateLimitHint(func() {
		fmt.Fprintln(os.Stderr, "mtca: a server limits the rate of requests (status 429); --contact may lift that limit")
	})
	if f.LogURL == "" {
		if len(ca.PrefixURLs) == 0 {
			return nil, usageError{errors.New("--log-url is required, because the CA certificate has no prefix URL")}
		}
		f.LogURL = fmt.Sprintf("%s/%d", ca.PrefixURLs[0], defaultLogNumber)
	}
	client, err := logclient.New(f.LogURL, nil)
	if err != nil {
		return nil, usageError{err}
	}
	client.HasReplicas = true
	return client, nil
}

func (c *snapshotCommand) Run(ctx context.Context) error {
	policy, err := c.loadPolicy()
	if err != nil {
		return err
	}
	original, _ := os.Stat(c.Out) // loadPrevious reports the error.
	previous, err := c.loadPrevious()
	if err != nil {
		return fmt.Errorf("%w; not overwriting it", err)
	}
	logNumber := policy.CA().MinSerial.LogNumber()
	if parts, err := previous.SplitByCA(policy); err == nil && len(parts[0].Logs) > 0 { // UpdateSnapshot reports the error.
		logNumber = parts[0].Logs[len(parts[0].Logs)-1].LogNumber
	}
	client, err := c.newLogClient(policy.CA(), logNumber)
	if err != nil {
		return err
	}
	snapshot, updateError := client.UpdateSnapshot(ctx, policy, previous, logclient.SnapshotOptions{
		MaxLandmarks: int(c.MaxLandmarks),
		OnSkippedLog: func(logNumber uint16, err error) {
			fmt.Fprintf(os.Stderr, "mtca: warning: log %d is not updated: %v\n", logNumber, err)
		},
		OnChangedLandmarks: func(logNumber uint16, err error) {
			fmt.Fprintf(os.Stderr, "mtca: warning: replacing the landmarks of log %d: %v\n", logNumber, err)
		},
		OnPrunedCheckpoint: func(logNumber uint16, err error) {
			fmt.Fprintf(os.Stderr, "mtca: warning: reading log %d as a new client, because the tiles of its expired checkpoint are pruned: %v\n", logNumber, err)
		},
		OnUnusedReserve: func(caID mtc.TrustAnchorID, err error) {
			fmt.Fprintf(os.Stderr, "mtca: the reserve CA %v is left out, because it serves no revocation list: %v\n", caID, err)
		},
		OnRemovedCA: func(caID mtc.TrustAnchorID) {
			fmt.Fprintf(os.Stderr, "mtca: warning: removing CA %v from the snapshot, because the trust configuration does not have it\n", caID)
		},
	})
	if snapshot == nil {
		return updateError
	}
	data, err := snapshot.Marshal()
	if err != nil {
		return err
	}
	if err := c.replaceOutput(original, data); err != nil {
		return err
	}
	for _, part := range append([]*verify.Snapshot{snapshot}, snapshot.FurtherCAs...) {
		if len(policy.ListCAs()) > 1 && !c.JSON {
			fmt.Printf("CA %v:\n", part.CAID)
		}
		err = errors.Join(err, c.printSummary(part))
	}
	return errors.Join(updateError, err)
}

// replaceOutput writes data unless another run has replaced the file original, which is nil if there was none.
func (c *snapshotCommand) replaceOutput(original fs.FileInfo, data []byte) error {
	file, err := os.OpenFile(c.Out, os.O_RDONLY|os.O_CREATE, 0o644) // An empty file counts as no snapshot.
	if err != nil {
		return err
	}
	defer file.Close()
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("lock %s: %w", c.Out, err)
	}
	current, err := os.Stat(c.Out)
	if err != nil {
		return err
	}
	if current.Size() > 0 && (!os.SameFile(original, current) || !original.ModTime().Equal(current.ModTime())) {
		return fmt.Errorf("another process replaced %s during this run; not overwriting it", c.Out)
	}
	path, err := filepath.EvalSymlinks(c.Out) // Verifiers may read a link's target.
	if err != nil {
		return err
	}
	return durablefile.Write(path, data, 0o644)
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
	revocations := cmp.Or(snapshot.Revocations, new(verify.Revocations)) // The kept part of a failed CA may have none.
	if c.JSON {
		return printJSONLine(struct {
			File               string            `json:"file"`
			CAID               mtc.TrustAnchorID `json:"ca_id"`
			Logs               []verify.LogState `json:"logs"`
			SubtreeCount       int               `json:"subtree_count"`
			RevokedRangeCount  int               `json:"revoked_range_count"`
			RevokedSerialCount uint64            `json:"revoked_serial_count"`
			RevocationTime     time.Time         `json:"revocation_time"`
		}{c.Out, snapshot.CAID, snapshot.Logs, len(snapshot.Subtrees), len(snapshot.Revoked), revocations.Serials.Len(), revocations.Time})
	}
	for _, log := range snapshot.Logs {
		fmt.Printf("log %d: verified checkpoint of size %d with root %v\n", log.LogNumber, log.Size, log.Root)
	}
	_, err := fmt.Printf("%s: %d landmark subtrees (%d bytes of hashes), %d revoked ranges and %d revoked certificates as of %s\n",
		escapeText(c.Out), len(snapshot.Subtrees), len(snapshot.Subtrees)*mtc.HashSize, len(snapshot.Revoked),
		revocations.Serials.Len(), revocations.Time.Format(time.RFC3339))
	return err
}
