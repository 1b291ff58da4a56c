package accounts

import (
	"crypto/rand"
	"crypto/subtle"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/rpc"
)

// A name is paused for an account once its shardapi.FailureStreak has cluster.Settings.PauseAfterDays, and until pauseDuration after the last
// of them. The account may then try again, so a repaired site needs no person. See journal/paused-names.md.
const pauseDuration = 7 * 24 * time.Hour

// maxPauseRetryAfter lets a client that obeys Retry-After notice that its subscriber has resumed.
const maxPauseRetryAfter = time.Hour

// PauseConfig lists the dependencies of Pauses.
type PauseConfig struct {
	View *cluster.View
	// FormatResumeLink returns the URL at which a subscriber ends streak.
	FormatResumeLink func(id shardapi.AccountID, streak *shardapi.FailureStreak) string
	Recorder         *audit.Recorder
	Logger           *slog.Logger
	Registerer       prometheus.Registerer
}

// Pauses tracks the failure streaks of names, which the shard of their account stores. It is safe for concurrent use.
type Pauses struct {
	view             *cluster.View
	formatResumeLink func(shardapi.AccountID, *shardapi.FailureStreak) string
	recorder         *audit.Recorder
	logger           *slog.Logger
	pausedOrders     prometheus.Counter
}

// NewPauses registers its metric with config.Registerer.
func NewPauses(config PauseConfig) *Pauses {
	return &Pauses{
		view: config.View, formatResumeLink: config.FormatResumeLink, recorder: config.Recorder, logger: config.Logger,
		pausedOrders: promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{
			Name: "mtca_frontend_paused_orders_total", Help: "New orders that were rejected for a paused name.",
		}),
	}
}

// FindEnd returns the zero time unless streak pauses its name now.
func (p *Pauses) FindEnd(streak *shardapi.FailureStreak) time.Time {
	dayCount := p.view.Load().PauseAfterDays
	now := p.view.Now()
	end := time.Unix(streak.LastTime, 0).Add(pauseDuration).UTC()
	if dayCount == 0 || streak.DayCount < dayCount || streak.HasExpired(now) || !now.Before(end) {
		return time.Time{}
	}
	return end
}

// selectStreaks returns the streaks that identifiers may have, or nil if they have none.
func selectStreaks(owner *Account, identifiers ...acme.Identifier) *shardapi.StreakSelection {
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

// CheckOrder rejects a new order that has a paused name.
func (p *Pauses) CheckOrder(ctx *call.Context, signer *Account, identifiers []acme.Identifier) error {
	selection := selectStreaks(signer, identifiers...)
	if selection == nil || p.view.Load().PauseAfterDays == 0 {
		return nil
	}
	list, err := shardapi.ListStreaks.Call(p.view.GetShard(signer.ID.Shard()), selection, ctx.GetTimeout())
	if err != nil {
		return err
	}
	var subproblems []*acme.Problem
	var latest *shardapi.FailureStreak
	var latestEnd time.Time
	for index := range list.Streaks {
		streak := &list.Streaks[index]
		nameIndex := slices.IndexFunc(identifiers, func(identifier acme.Identifier) bool { return identifier.Value == streak.Name })
		end := p.FindEnd(streak)
		if nameIndex < 0 || end.IsZero() {
			continue
		}
		subproblem := acme.NewProblem(acme.RateLimited, "paused until %s", end.Format(time.RFC3339))
		subproblem.Identifier = &identifiers[nameIndex]
		subproblems = append(subproblems, subproblem)
		if end.After(latestEnd) {
			latest = streak
			latestEnd = end
		}
	}
	if latest == nil {
		return nil
	}
	p.pausedOrders.Inc()
	// The link is followed by a space, so that a terminal does not take punctuation for a part of it.
	problem := acme.NewProblem(acme.RateLimited, "%s is paused for this account, because its validation has failed on %d days without a success; correct the cause and "+
		"resume at %s or retry after %s", latest.Name, latest.DayCount, p.formatResumeLink(signer.ID, latest), latestEnd.Format(time.RFC3339))
	problem.Subproblems = subproblems
	problem.RetryAfterSeconds = int(min(latestEnd.Sub(p.view.Now())+time.Second, maxPauseRetryAfter).Seconds())
	return problem
}

// ExtendStreak reports a stored failure in the background. A lost call only delays a pause.
func (p *Pauses) ExtendStreak(owner *Account, identifier acme.Identifier) {
	if p.view.Load().PauseAfterDays > 0 {
		request := &shardapi.FailureRequest{Account: owner.ID, Name: identifier.Value}
		rand.Read(request.Token[:])
		shardapi.RecordFailure.Go(p.view.GetShard(owner.ID.Shard()), request, call.CommitTimeout, func(*rpc.Empty, error) {})
	}
}

// EndStreak must succeed before the success of a validation is stored.
func (p *Pauses) EndStreak(owner *Account, identifier acme.Identifier) (err error) {
	if selection := selectStreaks(owner, identifier); selection != nil {
		_, err = shardapi.DeleteStreaks.Call(p.view.GetShard(owner.ID.Shard()), selection, call.CommitTimeout)
	}
	return err
}

// FetchLinkedStreak returns the streak of a resume link, which consists of selection and token.
func (p *Pauses) FetchLinkedStreak(ctx *call.Context, selection *shardapi.StreakSelection, token []byte) (*shardapi.FailureStreak, error) {
	list, err := shardapi.ListStreaks.Call(p.view.GetShard(selection.Account.Shard()), selection, ctx.GetTimeout())
	if err != nil {
		return nil, err
	}
	if len(list.Streaks) == 0 || subtle.ConstantTimeCompare(list.Streaks[0].Token[:], token) != 1 {
		return nil, acme.NewProblem(acme.Malformed, "this link is used or outdated; run your ACME client again, which reports a new one if a name is still paused").
			WithStatus(http.StatusNotFound)
	}
	return &list.Streaks[0], nil
}

// ResumeAll ends every streak of the account id, whose subscriber has used the resume link for name.
func (p *Pauses) ResumeAll(ctx *call.Context, id shardapi.AccountID, name string) error {
	if _, err := shardapi.DeleteStreaks.Call(p.view.GetShard(id.Shard()), &shardapi.StreakSelection{Account: id}, ctx.GetTimeout()); err != nil {
		return err
	}
	p.recordResumption(ctx, id, name)
	return nil
}

// recordResumption records the use of the resume link for name. The record omits the path, which has the link's secret.
func (p *Pauses) recordResumption(ctx *call.Context, id shardapi.AccountID, name string) {
	record := &audit.Record{Kind: audit.KindNamesResumed, Address: audit.EncodeAddress(ctx.Address), Account: id[:], Names: []string{name}}
	if err := p.recorder.RecordInRequest(record); err != nil {
		p.logger.Error("storing the audit record of a resumption failed", "account", id.String(), "error", err)
	}
}
