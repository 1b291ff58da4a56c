package monitor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/verify"
)

const listFileName = "revocations.bin"

// signedList is a verified revocation list. It also contains the CA's landmarks.
type signedList struct {
	*verify.RevocationList
	header, serials []byte
}

func parseSignedList(policy *verify.Policy, document []byte) (*signedList, error) {
	list, serials, err := verify.ParseRevocationHeader(policy.CAVerifier(), document)
	if err != nil {
		return nil, err
	}
	return &signedList{list, document[:len(document)-len(serials)], serials}, list.DecodeSerials(serials, nil)
}

func (l *signedList) save(path string) error {
	return durablefile.Write(path, slices.Concat(l.header, l.serials), 0o644)
}

// statementAuditor checks what the CA states about its logs: landmarks, the revocation list and CRLs. Only the CA
// serves them, so it runs on the goroutine of the CA's followers, after each of their passes.
type statementAuditor struct {
	monitor *Monitor
	// list has the highest number seen in this or an earlier run. It is nil before the first one.
	list *signedList
	// contradictingList is the later list of the last contradiction, so that a lagging reader does not repeat its report.
	contradictingList *signedList
	// checkedLandmarks contains, by log number, the last landmark whose entries and proof this process has checked.
	checkedLandmarks map[uint16]uint64
	crls             crlAudit
	// reportedKinds contains the ongoing problem of each check, by the check's subject.
	reportedKinds map[string]Kind
}

func newStatementAuditor(m *Monitor) (*statementAuditor, error) {
	a := &statementAuditor{monitor: m, checkedLandmarks: map[uint16]uint64{}, reportedKinds: map[string]Kind{}}
	path := filepath.Join(m.config.StateDirectory, listFileName)
	document, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return a, nil
	} else if err != nil {
		return nil, err
	}
	if a.list, err = parseSignedList(m.config.Policy, document); err != nil {
		return nil, fmt.Errorf("%s is corrupt or belongs to another CA: %w", path, err)
	}
	a.crls.earlierList = a.list
	return a, nil
}

// runPass reports the problems that it finds. An error stops the monitor.
func (a *statementAuditor) runPass(ctx context.Context) error {
	followers := a.monitor.sources[0]
	first := followers[0]
	if first.checkpoint == nil || first.state.reportedKind == KindUnavailable { // The CA's outage is reported already.
		return nil
	}
	if err := a.reportOutcome(ctx, first, "revocation list", a.updateList(ctx)); err != nil || a.list == nil {
		return err
	}
	for _, f := range followers {
		if int(f.logNumber) > len(a.list.Landmarks) || f.checkpoint == nil && !f.isUnused {
			continue
		}
		for i, check := range []struct {
			subject string
			run     func(context.Context, *follower) error
		}{
			{"size", a.checkCoverage}, {"landmark list", a.checkUnsignedLandmarks}, {"landmarks", a.checkNewLandmarks}, {"expired size", a.checkExpiredSize},
		} {
			if f.checkpoint == nil && i > 0 { // checkCoverage requests it again, also for a listed log that no source has served.
				break
			}
			if err := a.reportOutcome(ctx, f, fmt.Sprintf("%s of log %d", check.subject, f.logNumber), check.run(ctx, f)); err != nil {
				return err
			}
		}
	}
	if a.crls.isDue() {
		if err := a.reportOutcome(ctx, first, "CRLs", a.checkCRLs(ctx)); err != nil {
			return err
		}
	}
	return a.monitor.saveState()
}

// reportOutcome reports the start or the end of a problem with subject. It returns any other error of the check.
func (a *statementAuditor) reportOutcome(ctx context.Context, f *follower, subject string, err error) error {
	found, isProblem := errors.AsType[*problem](err)
	if ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil && !isProblem {
		return err
	}
	a.monitor.mutex.Lock()
	defer a.monitor.mutex.Unlock()
	switch reported := a.reportedKinds[subject]; {
	case isProblem && found.kind != reported:
		a.reportedKinds[subject] = found.kind
		f.reportEvent(Event{Kind: found.kind, Message: found.Error()})
	case !isProblem && reported != "":
		delete(a.reportedKinds, subject)
		f.reportEvent(Event{Kind: KindRecovered, Message: fmt.Sprintf("the problem %q with the %s has ended", reported, subject)})
	}
	return nil
}

// updateList fetches the CA's list, compares it with a.list, and keeps the later one.
func (a *statementAuditor) updateList(ctx context.Context) error {
	served, err := a.fetchList(ctx)
	if err != nil {
		return err
	}
	earlier, later := a.list, served
	if earlier != nil && later.Number < earlier.Number { // A cache or a lagging reader has served it.
		earlier, later = later, earlier
	}
	if earlier != nil && later != a.contradictingList && !bytes.Equal(earlier.header, later.header) {
		if err := a.reportContradictions(earlier, later); err != nil {
			return err
		}
	}
	if a.list == nil || !bytes.Equal(a.list.header, later.header) {
		// The contradictions are durable first, so a crash can repeat their report but not lose it.
		if err := a.monitor.flushEvents(); err != nil {
			return err
		}
		if err := later.save(filepath.Join(a.monitor.config.StateDirectory, listFileName)); err != nil {
			return err
		}
		a.list = later
	}
	if now := time.Now(); now.Sub(served.Time).Abs() > logclient.DefaultMaxRevocationAge {
		return &problem{kind: KindLagging, err: fmt.Errorf("revocation list %d is dated %s, over %v from the local time %s, so relying parties reject it",
			served.Number, served.Time.UTC().Format(time.RFC3339), logclient.DefaultMaxRevocationAge, now.UTC().Format(time.RFC3339))}
	}
	return nil
}

// readCAClock returns the local time, corrected if the CA's responses or its list show it to be ahead or behind. It relates the CA's
// documents to each other. Only the local clock decides whether one is current.
func (a *statementAuditor) readCAClock() time.Time {
	now := time.Now().Add(-time.Duration(a.monitor.caTransport.clockLead.Load()))
	if now.Before(a.list.Time) {
		return a.list.Time
	}
	return now
}

// fetchList downloads only the header while the serial numbers are those of a.list.
func (a *statementAuditor) fetchList(ctx context.Context) (*signedList, error) {
	policy, client := a.monitor.config.Policy, a.monitor.sources[0][0].client
	fetchDocument := func(isHeaderOnly bool) ([]byte, error) {
		document, err := retryRequest(ctx, func() ([]byte, error) { return client.FetchRevocationList(ctx, isHeaderOnly) })
		if err != nil {
			return nil, &problem{kind: KindUnavailable, err: err}
		}
		return document, nil
	}
	if a.list != nil {
		header, err := fetchDocument(true)
		if err != nil {
			return nil, err
		}
		list, rest, err := verify.ParseRevocationHeader(policy.CAVerifier(), header)
		if err != nil {
			return nil, &problem{kind: KindInvalidRevocations, err: fmt.Errorf("the header of the revocation list: %w", err)}
		}
		if list.SerialsHash == a.list.SerialsHash && list.SerialsSize == a.list.SerialsSize {
			list.Serials = a.list.Serials
			return &signedList{list, header[:len(header)-len(rest)], a.list.serials}, nil
		}
	}
	document, err := fetchDocument(false)
	if err != nil {
		return nil, err
	}
	list, err := parseSignedList(policy, document)
	if err != nil {
		return nil, &problem{kind: KindInvalidRevocations, err: fmt.Errorf("the revocation list: %w", err)}
	}
	return list, nil
}

// reportContradictions keeps both lists as evidence if later contradicts earlier, and reports that once.
func (a *statementAuditor) reportContradictions(earlier, later *signedList) error {
	for _, found := range []problem{
		{kind: KindInvalidLandmark, err: compareLandmarks(earlier.Landmarks, later.Landmarks)},
		{kind: KindInvalidRevocations, err: compareRevocations(earlier.RevocationList, later.RevocationList)},
	} {
		if found.err == nil {
			continue
		}
		a.contradictingList, a.crls.earlierList = later, nil
		prefix := filepath.Join(a.monitor.config.StateDirectory, fmt.Sprintf("revocations-%d-%d", earlier.Number, later.Number))
		earlierPath, laterPath := prefix+"-earlier.bin", prefix+"-later.bin"
		if err := errors.Join(earlier.save(earlierPath), later.save(laterPath)); err != nil {
			return fmt.Errorf("save the evidence of contradictory revocation lists: %w", err)
		}
		a.monitor.mutex.Lock()
		a.monitor.sources[0][0].reportEvent(Event{Kind: found.kind, EvidenceFile: laterPath, Message: fmt.Sprintf(
			"revocation list %d contradicts list %d: %v; evidence: %s and %s", later.Number, earlier.Number, found.err, earlierPath, laterPath)})
		a.monitor.mutex.Unlock()
	}
	return nil
}
