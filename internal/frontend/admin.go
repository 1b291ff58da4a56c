package frontend

import (
	"context"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

// adminTimeout covers a failover.
const adminTimeout = 15 * time.Second

// The operations on accounts. They return once the change is in effect on every frontend.
const (
	SuspendAccount admin.Operation[AccountRequest, AccountChange] = "suspend-account"
	ResumeAccount  admin.Operation[AccountRequest, AccountChange] = "resume-account"
)

// AccountRequest names an account by its URL or ID. Comment is for the audit trail.
type AccountRequest struct {
	Account string `json:"account"`
	Comment string `json:"comment"`
}

// AddSubjects lets the audit trail index the request.
func (r *AccountRequest) AddSubjects(subjects *admin.Subjects) { subjects.Account = r.Account }

// AccountChange is the result of an operation on an account.
type AccountChange struct {
	URL       string `json:"url"`
	IsChanged bool   `json:"changed"`
}

// RegisterIncidentOperations adds the operations on accounts and rate limits to server. checkUpgraded fails while a frontend
// would ignore a suspension or an override.
func (f *Frontend) RegisterIncidentOperations(server *admin.Server, checkUpgraded func() error) {
	SuspendAccount.Handle(server, func(_ context.Context, request *AccountRequest) (*AccountChange, error) {
		if err := checkUpgraded(); err != nil {
			return nil, err
		}
		return f.setSuspended(request, true)
	})
	ResumeAccount.Handle(server, func(_ context.Context, request *AccountRequest) (*AccountChange, error) {
		return f.setSuspended(request, false)
	})
	SetOverride.Handle(server, func(ctx context.Context, request *OverrideRequest) (*admin.Empty, error) {
		if err := checkUpgraded(); err != nil {
			return nil, err
		}
		return f.setOverride(ctx, request)
	})
	RemoveOverride.Handle(server, f.removeOverride)
	ListOverrides.HandleQuery(server, f.listOverrides)
}

func (f *Frontend) fetchExistingAccount(id shardapi.AccountID) (*account, error) {
	fetched, err := f.fetchAccount(id, adminTimeout)
	if fetched == nil && err == nil {
		err = fmt.Errorf("account %s does not exist", id)
	}
	return fetched, err
}

// setSuspended relies on the shard, which withholds the changed account until every lease on the earlier version has ended.
func (f *Frontend) setSuspended(request *AccountRequest, isSuspended bool) (*AccountChange, error) {
	id, err := shardapi.ParseAccountReference(request.Account)
	if err != nil {
		return nil, err
	}
	fetched, err := f.fetchExistingAccount(id)
	if err != nil {
		return nil, err
	}
	change := &AccountChange{URL: fetched.url, IsChanged: fetched.Suspended != isSuspended}
	if !change.IsChanged {
		return change, nil
	}
	reply, err := shardapi.SuspendAccount.Call(f.getShard(id.Shard()), &shardapi.SuspensionRequest{ID: id, Suspended: isSuspended}, adminTimeout)
	if err == nil && (reply.Account == nil || reply.Account.Suspended != isSuspended) {
		err = fmt.Errorf("another command has changed account %s meanwhile", id)
	}
	return change, err
}

// checkStatus refuses an account that may make no request.
func (a *account) checkStatus() error {
	switch {
	case a.Deactivated:
		return newDeactivatedProblem()
	case a.Suspended:
		return acme.NewProblem(acme.Unauthorized, "account is suspended by the CA")
	default:
		return nil
	}
}

// checkNotSuspended repeats that check of a request's authentication, for a job that may have outlasted its lease.
func (f *Frontend) checkNotSuspended(id shardapi.AccountID) error {
	current, err := f.getLeasedAccountAt(id, time.Now(), commitTimeout)
	if current == nil || !current.Suspended {
		return err
	}
	return current.checkStatus()
}
