package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/raftgroup"
)

// Selection is the part of a backup that a restore reads: one generation, and the logs of those that continue it.
type Selection struct {
	repository  *Repository
	generations []*generation
	// highestTerm is the highest term or override number of all generations, also of those that are not restored.
	highestTerm uint64
	// laterName names a later generation that does not continue the selected ones, as after an override.
	laterName string
}

// Report describes a restored state.
type Report struct {
	Generation string
	Index      uint64
	// The state has all writes that were acknowledged before Time.
	Time time.Time
	// Omission says why the state is older than the backup, or is empty.
	Omission string
}

// Select returns the generation with name, or without one the newest finished generation.
func (r *Repository) Select(ctx context.Context, name string) (*Selection, error) {
	generations, err := r.listGenerations(ctx)
	if err != nil {
		return nil, err
	}
	selection, start := &Selection{repository: r}, -1
	var names []string
	for index, g := range generations {
		if err := r.readJSON(ctx, g.getKey(headName), &g.head); errors.Is(err, ErrDamaged) {
			g.headError = err
		} else if err != nil {
			return nil, err
		}
		selection.highestTerm = max(selection.highestTerm, g.head.Cursor.Term, g.head.Cursor.Override)
		if g.isUnfinished() {
			continue
		}
		if names = append(names, g.name); name == "" || name == g.name {
			start = index
		}
	}
	switch {
	case len(names) == 0:
		return nil, fmt.Errorf("the destination holds no finished backup of %s", r.Identity.Group)
	case start < 0:
		return nil, fmt.Errorf("the backup of %s has no generation %q, but %v", r.Identity.Group, name, names)
	}
	first := generations[start]
	if err := cmp.Or(first.manifestError, r.checkParts(ctx, first)); err != nil {
		return nil, fmt.Errorf("%w; its generations are %v", err, names)
	}
	// The log of an unfinished generation is as good as any.
	for _, g := range generations[start:] {
		if g == first || g.headError == nil && g.head.Cursor.Override == first.manifest.Cursor.Override {
			selection.generations = append(selection.generations, g)
		} else if g.headError == nil || !g.isUnfinished() {
			selection.laterName = g.name
		}
	}
	return selection, nil
}

// Restore fills target, and importExternal with the results of Source.ExportExternal. Unless isLossAccepted, it fails if the
// backup has entries that it cannot restore.
func (s *Selection) Restore(ctx context.Context, target *raftgroup.Restorer, importExternal func([]byte) error, isLossAccepted bool) (*Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := s.generations[0]
	if err := s.importSnapshot(ctx, target, importExternal); err != nil {
		return nil, err
	}
	report := &Report{Generation: first.name}
	err := s.replayLogs(ctx, target, report)
	if err == nil && s.laterName != "" {
		err = fmt.Errorf("%w: generation %s does not continue generation %s", errIncomplete, s.laterName, first.name)
	}
	if errors.Is(err, ErrDamaged) || errors.Is(err, errIncomplete) {
		if !isLossAccepted {
			return nil, fmt.Errorf("%w; --accept-data-loss restores %s", err, report.DescribeState())
		}
		report.Omission, err = err.Error(), nil
	}
	if err != nil {
		return nil, err
	}
	return report, target.Finish(s.highestTerm)
}

var errIncomplete = errors.New("the restore is incomplete")

// DescribeState returns a noun phrase.
func (r *Report) DescribeState() string {
	return fmt.Sprintf("the state as of %s (Raft index %d)", r.Time.UTC().Format(time.RFC3339), r.Index)
}

func (s *Selection) importSnapshot(ctx context.Context, target *raftgroup.Restorer, importExternal func([]byte) error) error {
	g := s.generations[0]
	keys := make([]string, g.manifest.PartCount)
	for index := range keys {
		keys[index] = g.getPartKey(index)
	}
	readNext := s.repository.readAhead(ctx, keys)
	for _, key := range keys {
		part, err := readNext()
		switch {
		case errors.Is(err, ErrDamaged):
			return fmt.Errorf("%w; --generation selects an earlier snapshot", err)
		case err != nil:
			return err
		case len(part) > 0 && part[0] == partKeys:
			err = target.ImportKeys(part[1:])
		case len(part) > 0 && part[0] == partExternal && importExternal != nil:
			err = importExternal(part[1:])
		default:
			err = errors.New("the kind of the part is unknown to this version")
		}
		if err != nil {
			return fmt.Errorf("%s: %w", key, err)
		}
	}
	if err := target.LoadState(); err != nil {
		return err
	}
	if cursor := target.Cursor(); cursor != g.manifest.Cursor {
		return fmt.Errorf("%w: the snapshot of %s is at %+v, expected %+v", ErrDamaged, g.name, cursor, g.manifest.Cursor)
	}
	return nil
}

// replayLogs applies all segments that continue target. Generations overlap, so one may supply what another has lost.
func (s *Selection) replayLogs(ctx context.Context, target *raftgroup.Restorer, report *Report) error {
	first := s.generations[0]
	report.Index, report.Time = target.Cursor().Index, first.manifest.Time
	advanceTime := func(complete time.Time) {
		if complete.After(report.Time) {
			report.Time = complete
		}
	}
	var endIndex uint64
	var damage error
	for _, g := range s.generations {
		segments, err := s.repository.listSegments(ctx, g)
		if err != nil {
			return err
		}
		keys := make([]string, len(segments))
		for index, listed := range segments {
			keys[index] = g.getKey(logPrefix, listed.formatName())
		}
		readNext := s.repository.readAhead(ctx, keys)
		for _, next := range segments {
			records, err := readNext()
			if endIndex = max(endIndex, next.lastIndex); next.lastIndex <= report.Index || next.firstIndex > report.Index+1 {
				continue
			}
			if errors.Is(err, ErrDamaged) {
				damage = err
				continue
			} else if err == nil {
				err = target.ApplyRecords(records)
			}
			if err != nil {
				return err
			}
			report.Index, damage = target.Cursor().Index, nil
			advanceTime(time.Unix(next.unixTime, 0))
		}
		if endIndex = max(endIndex, g.head.Cursor.Index); g.head.Cursor.Index <= report.Index {
			advanceTime(g.head.Time)
		}
	}
	if report.Index < endIndex {
		return cmp.Or(damage, fmt.Errorf("%w: entry %d is missing, and the log ends with entry %d", ErrDamaged, report.Index+1, endIndex))
	}
	return s.generations[len(s.generations)-1].headError
}
