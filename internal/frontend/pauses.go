package frontend

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/rpc"
)

// A name is paused for an account once its shardapi.FailureStreak has Settings.PauseAfterDays, and until pauseDuration after the last
// of them. The account may then try again, so a repaired site needs no person. See journal/paused-names.md.
const pauseDuration = 7 * 24 * time.Hour

// maxPauseRetryAfter lets a client that obeys Retry-After notice that its subscriber has resumed.
const maxPauseRetryAfter = time.Hour

// The operator's view of paused names. Each returns the selected names as they were before it.
const (
	ListFailingNames admin.Operation[NameSelection, FailingNameList] = "list-failing-names"
	ResumeNames      admin.Operation[NameSelection, FailingNameList] = "resume-names"
)

// NameSelection names an account by its URL or ID. Without Names it selects all that are failing.
type NameSelection struct {
	Account string   `json:"account"`
	Names   []string `json:"names"`
}

// FailingNameList is sorted by name.
type FailingNameList struct {
	URL   string        `json:"url"`
	Names []FailingName `json:"names"`
}

// FailingName has failed validation on DayCount days since its last success.
type FailingName struct {
	Name        string    `json:"name"`
	DayCount    int       `json:"days"`
	FirstTime   time.Time `json:"first_failure"`
	LastTime    time.Time `json:"last_failure"`
	PausedUntil time.Time `json:"paused_until,omitzero"`
}

// findPauseEnd returns the zero time unless streak pauses its name now.
func (f *Frontend) findPauseEnd(streak *shardapi.FailureStreak) time.Time {
	dayCount, now, end := f.settings.Load().PauseAfterDays, f.config.Clock.Now(), time.Unix(streak.LastTime, 0).Add(pauseDuration).UTC()
	if dayCount == 0 || streak.DayCount < dayCount || streak.HasExpired(now) || !now.Before(end) {
		return time.Time{}
	}
	return end
}

// selectStreaks returns the streaks that identifiers may have, or nil if they have none.
func selectStreaks(owner *account, identifiers ...acme.Identifier) *shardapi.StreakSelection {
	if len(owner.FailureHashes) == 0 {
		return nil
	}
	var hashes []shardapi.FailureHash
	for _, identifier := range identifiers {
		hash := shardapi.HashFailure(owner.ID, identifier.Value)
		if _, found := owner.FindFailureHash(hash); found {
			hashes = append(hashes, hash)
		}
	}
	if len(hashes) == 0 {
		return nil
	}
	return &shardapi.StreakSelection{Account: owner.ID, Hashes: hashes}
}

// checkPauses rejects a new order that has a paused name.
func (f *Frontend) checkPauses(e *exchange, identifiers []acme.Identifier) error {
	selection := selectStreaks(e.account, identifiers...)
	if selection == nil || f.settings.Load().PauseAfterDays == 0 {
		return nil
	}
	list, err := shardapi.ListStreaks.Call(f.getShard(e.account.ID.Shard()), selection, e.getTimeout())
	if err != nil {
		return err
	}
	var subproblems []*acme.Problem
	var latest *shardapi.FailureStreak
	var latestEnd time.Time
	for index := range list.Streaks {
		streak := &list.Streaks[index]
		nameIndex := slices.IndexFunc(identifiers, func(identifier acme.Identifier) bool { return identifier.Value == streak.Name })
		end := f.findPauseEnd(streak)
		if nameIndex < 0 || end.IsZero() {
			continue
		}
		subproblem := acme.NewProblem(acme.RateLimited, "paused until %s", end.Format(time.RFC3339))
		subproblem.Identifier = &identifiers[nameIndex]
		subproblems = append(subproblems, subproblem)
		if end.After(latestEnd) {
			latest, latestEnd = streak, end
		}
	}
	if latest == nil {
		return nil
	}
	f.metrics.pausedOrders.Inc()
	// The link is followed by a space, so that a terminal does not take punctuation for a part of it.
	problem := acme.NewProblem(acme.RateLimited, "%s is paused for this account, because its validation has failed on %d days without a success; correct the cause and "+
		"resume at %s or retry after %s", latest.Name, latest.DayCount, f.urls.formatResumeLink(e.account.ID, latest), latestEnd.Format(time.RFC3339))
	problem.Subproblems = subproblems
	problem.RetryAfterSeconds = int(min(latestEnd.Sub(f.config.Clock.Now())+time.Second, maxPauseRetryAfter).Seconds())
	return problem
}

// extendStreak reports a stored failure in the background. A lost call only delays a pause.
func (f *Frontend) extendStreak(owner *account, identifier acme.Identifier) {
	if f.settings.Load().PauseAfterDays > 0 {
		request := &shardapi.FailureRequest{Account: owner.ID, Name: identifier.Value}
		rand.Read(request.Token[:])
		shardapi.RecordFailure.Go(f.getShard(owner.ID.Shard()), request, commitTimeout, func(*rpc.Empty, error) {})
	}
}

// endStreak must succeed before the success of a validation is stored.
func (f *Frontend) endStreak(owner *account, identifier acme.Identifier) (err error) {
	if selection := selectStreaks(owner, identifier); selection != nil {
		_, err = shardapi.DeleteStreaks.Call(f.getShard(owner.ID.Shard()), selection, commitTimeout)
	}
	return err
}

// fetchFailingNames fails if a name of request has no streak.
func (f *Frontend) fetchFailingNames(request *NameSelection) (*FailingNameList, *shardapi.StreakSelection, error) {
	owner, err := f.fetchReferencedAccount(request.Account)
	if err != nil {
		return nil, nil, err
	}
	selection, names := &shardapi.StreakSelection{Account: owner.ID}, make(map[string]bool)
	for _, text := range request.Names {
		if name := quota.ParseIdentifier(text).Value; !names[name] {
			names[name] = true
			selection.Hashes = append(selection.Hashes, shardapi.HashFailure(owner.ID, name))
		}
	}
	list, err := shardapi.ListStreaks.Call(f.getShard(owner.ID.Shard()), selection, ruleTimeout)
	if err != nil {
		return nil, nil, err
	}
	result := &FailingNameList{URL: owner.url}
	for _, streak := range list.Streaks {
		if !streak.HasExpired(f.config.Clock.Now()) && (len(request.Names) == 0 || names[streak.Name]) {
			delete(names, streak.Name)
			result.Names = append(result.Names, FailingName{
				Name: streak.Name, DayCount: streak.DayCount, PausedUntil: f.findPauseEnd(&streak),
				FirstTime: time.Unix(streak.FirstTime, 0).UTC(), LastTime: time.Unix(streak.LastTime, 0).UTC(),
			})
		}
	}
	slices.SortFunc(result.Names, func(a, b FailingName) int { return strings.Compare(a.Name, b.Name) })
	for _, name := range slices.Sorted(maps.Keys(names)) {
		err = errors.Join(err, fmt.Errorf("%.300q is not a failing name of account %s", name, owner.ID))
	}
	return result, selection, err
}

// AddSubjects implements admin.Subject.
func (s *NameSelection) AddSubjects(subjects *admin.Subjects) { subjects.Account = s.Account }

// AddSubjects implements admin.Subject.
func (l *FailingNameList) AddSubjects(subjects *admin.Subjects) {
	for _, failing := range l.Names {
		subjects.Names = append(subjects.Names, failing.Name)
	}
}

func (f *Frontend) registerPauseOperations(server *admin.Server) {
	ListFailingNames.HandleQuery(server, func(_ context.Context, request *NameSelection) (*FailingNameList, error) {
		list, _, err := f.fetchFailingNames(request)
		return list, err
	})
	ResumeNames.Handle(server, func(_ context.Context, request *NameSelection) (*FailingNameList, error) {
		list, selection, err := f.fetchFailingNames(request)
		if err == nil {
			_, err = shardapi.DeleteStreaks.Call(f.getShard(selection.Account.Shard()), selection, ruleTimeout)
		}
		return list, err
	})
}
