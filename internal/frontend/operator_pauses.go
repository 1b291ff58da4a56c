package frontend

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/frontend/quota"
)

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

// fetchFailingNames fails if a name of request has no streak.
func (o *operator) fetchFailingNames(request *NameSelection) (*FailingNameList, *shardapi.StreakSelection, error) {
	owner, err := o.store.FetchByReference(request.Account)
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
	list, err := shardapi.ListStreaks.Call(o.view.GetShard(owner.ID.Shard()), selection, cluster.RuleTimeout)
	if err != nil {
		return nil, nil, err
	}
	result := &FailingNameList{URL: owner.URL}
	for _, streak := range list.Streaks {
		if !streak.HasExpired(o.view.Now()) && (len(request.Names) == 0 || names[streak.Name]) {
			delete(names, streak.Name)
			result.Names = append(result.Names, FailingName{
				Name: streak.Name, DayCount: streak.DayCount, PausedUntil: o.pauses.FindEnd(&streak),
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

func (o *operator) registerPauseOperations(server *admin.Server) {
	ListFailingNames.HandleQuery(server, func(_ context.Context, request *NameSelection) (*FailingNameList, error) {
		list, _, err := o.fetchFailingNames(request)
		return list, err
	})
	ResumeNames.Handle(server, func(_ context.Context, request *NameSelection) (*FailingNameList, error) {
		list, selection, err := o.fetchFailingNames(request)
		if err == nil {
			_, err = shardapi.DeleteStreaks.Call(o.view.GetShard(selection.Account.Shard()), selection, cluster.RuleTimeout)
		}
		return list, err
	})
}
