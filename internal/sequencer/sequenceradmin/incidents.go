package sequenceradmin

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// The operations of incidents. Those without a comment forward the method of sequencerapi with the same name.
const (
	AddSetBlock          admin.Operation[SetBlockRequest, admin.Empty]             = "add-set-block"
	ListIncidents        admin.Operation[admin.Empty, sequencerapi.IncidentList]   = "list-incidents"
	RevokeSets           admin.Operation[RevokeSetsRequest, admin.Empty]           = "revoke-sets"
	RecordIncidentSample admin.Operation[sequencerapi.IncidentSample, admin.Empty] = "record-incident-sample"
	// SelectCertificates takes a range within one log, of at most namePageEntries.
	SelectCertificates admin.Operation[Selector, Selection] = "select-certificates"
	// CountByAccount returns how many of the certificates each account has ordered.
	CountByAccount admin.Operation[SerialList, AccountCounts] = "count-by-account"
)

// SetBlockRequest is a sequencerapi.SetBlock whose data is not logged.
type SetBlockRequest sequencerapi.SetBlock

// LogValue implements slog.LogValuer.
func (r SetBlockRequest) LogValue() slog.Value {
	return slog.GroupValue(slog.Uint64("set", r.SetID), slog.Any("serials", &r.Serials))
}

// AddSubjects implements admin.Subject.
func (r *SetBlockRequest) AddSubjects(subjects *admin.Subjects) {
	subjects.Blocks = append(subjects.Blocks, admin.SerialBlock(r.Serials))
}

// Summarize implements admin.Summarizer.
func (r *SetBlockRequest) Summarize() any {
	return map[string]any{"set_id": r.SetID, "count": r.Serials.Count()}
}

// RevokeSetsRequest is a sequencerapi.RevokeSetsRequest whose data is not logged. The audit trail records its incident.
type RevokeSetsRequest struct {
	sequencerapi.RevokeSetsRequest
	IncidentName string
	SetID        uint64
}

// LogValue implements slog.LogValuer.
func (r RevokeSetsRequest) LogValue() slog.Value {
	var attributes []slog.Attr
	for index, revoked := range r.Sets {
		attributes = append(attributes, slog.Group(fmt.Sprint("set", index), "reason", revoked.Reason, "serials", &revoked.Serials))
	}
	return slog.GroupValue(attributes...)
}

// AddSubjects implements admin.Subject.
func (r *RevokeSetsRequest) AddSubjects(subjects *admin.Subjects) {
	for _, revoked := range r.Sets {
		subjects.Blocks = append(subjects.Blocks, admin.SerialBlock(revoked.Serials))
	}
}

// Summarize implements admin.Summarizer.
func (r *RevokeSetsRequest) Summarize() any {
	var sets []map[string]int
	for _, revoked := range r.Sets {
		sets = append(sets, map[string]int{"reason": revoked.Reason, "count": revoked.Serials.Count()})
	}
	return map[string]any{"incident_name": r.IncidentName, "set_id": r.SetID, "sets": sets}
}

// SerialList is ascending.
type SerialList struct {
	Serials []mtc.Serial `json:"serials"`
}

// Selector selects the valid certificates that match Query, and each of the other fields that is not empty.
type Selector struct {
	Query    sequencerapi.CertificateQuery `json:"query"`
	Accounts []shardapi.AccountID          `json:"accounts"`
	// Methods selects a certificate if one of its identifiers was validated with one of them.
	Methods []acme.ChallengeType `json:"methods"`
}

// Selection is the result of a Selector.
type Selection struct {
	Serials []mtc.Serial `json:"serials"`
	// UnknownSerials match the query, but no shard has the issuance record that the other fields need.
	UnknownSerials []mtc.Serial `json:"unknown_serials"`
}

// AccountCounts maps the text of an account ID to a number of certificates. It omits those without an issuance record.
type AccountCounts struct {
	Counts map[string]int `json:"counts"`
}

func (s *Service) registerIncidents(server *admin.Server) {
	AddSetBlock.Handle(server, func(_ context.Context, block *SetBlockRequest) (*admin.Empty, error) {
		return forwardOperation(s, sequencerapi.AddSetBlock, (*sequencerapi.SetBlock)(block))
	})
	ListIncidents.HandleQuery(server, func(context.Context, *admin.Empty) (*sequencerapi.IncidentList, error) {
		return sequencerapi.ListIncidents.Call(s.Sequencer, &rpc.Empty{}, callTimeout)
	})
	RevokeSets.Handle(server, func(_ context.Context, request *RevokeSetsRequest) (*admin.Empty, error) {
		return forwardOperation(s, sequencerapi.RevokeSets, &request.RevokeSetsRequest)
	})
	RecordIncidentSample.HandleQuery(server, func(_ context.Context, sample *sequencerapi.IncidentSample) (*admin.Empty, error) {
		return forwardOperation(s, sequencerapi.RecordIncidentSample, sample)
	})
	SelectCertificates.HandleQuery(server, s.selectCertificates)
	CountByAccount.HandleQuery(server, s.countByAccount)
}

// selectCertificates starts from the log, which has every certificate even after a shard has lost data.
func (s *Service) selectCertificates(ctx context.Context, selector *Selector) (*Selection, error) {
	candidates, err := s.ListNames(ctx, &selector.Query)
	if err != nil {
		return nil, err
	} else if len(selector.Accounts)+len(selector.Methods) == 0 {
		return &Selection{Serials: candidates.Serials}, nil
	}
	isMatch := make(map[mtc.Serial]bool, len(candidates.Serials))
	hasMethod := func(method acme.ChallengeType) bool { return slices.Contains(selector.Methods, method) }
	err = s.visitOrigins(ctx, candidates.Serials, func(origin *shardapi.Origin) {
		isMatch[origin.Serial] = (len(selector.Accounts) == 0 || slices.Contains(selector.Accounts, origin.Account)) &&
			(len(selector.Methods) == 0 || slices.ContainsFunc(origin.Methods, hasMethod))
	})
	selection := new(Selection)
	for _, serial := range candidates.Serials {
		if matches, isKnown := isMatch[serial]; matches {
			selection.Serials = append(selection.Serials, serial)
		} else if !isKnown {
			selection.UnknownSerials = append(selection.UnknownSerials, serial)
		}
	}
	return selection, err
}

func (s *Service) countByAccount(ctx context.Context, list *SerialList) (*AccountCounts, error) {
	result := &AccountCounts{Counts: make(map[string]int)}
	return result, s.visitOrigins(ctx, list.Serials, func(origin *shardapi.Origin) { result.Counts[origin.Account.String()]++ })
}

// visitOrigins asks all shards in parallel about the ascending serials. The calls of visit are not concurrent.
func (s *Service) visitOrigins(ctx context.Context, serials []mtc.Serial, visit func(*shardapi.Origin)) error {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for index, shard := range s.ListShards() {
		group.Go(func() error {
			for remaining := serials; len(remaining) > 0 && ctx.Err() == nil; {
				count := 1
				for count < len(remaining) && remaining[count]-remaining[0] < shardapi.MaxOriginSpan {
					count++
				}
				list, err := shardapi.ListOrigins.Call(shard, &shardapi.OriginsRequest{Serials: remaining[:count], CAIndex: s.CAIndex}, callTimeout)
				if err != nil {
					return fmt.Errorf("shard-%d: %w", index+1, err)
				}
				mutex.Lock()
				for i := range list.Origins {
					visit(&list.Origins[i])
				}
				mutex.Unlock()
				remaining = remaining[count:]
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
