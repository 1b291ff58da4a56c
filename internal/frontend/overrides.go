package frontend

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/timeutil"
)

// The operations on rate limit overrides, which take precedence over those of the cluster file.
const (
	SetOverride    admin.Operation[OverrideRequest, admin.Empty]       = "set-override"
	RemoveOverride admin.Operation[OverrideRequest, admin.Empty]       = "remove-override"
	ListOverrides  admin.Operation[admin.Empty, shardapi.OverrideList] = "list-overrides"
)

const (
	overridePollInterval = time.Second
	maxCommentBytes      = 1024
)

// OverrideRequest describes an override. RemoveOverride needs only its limit and subject.
type OverrideRequest shardapi.Override

// AddSubjects lets the audit trail index the request.
func (r *OverrideRequest) AddSubjects(subjects *admin.Subjects) {
	for part := range strings.FieldsFuncSeq(r.Subject, func(c rune) bool { return c == ' ' || c == ',' }) {
		if strings.HasPrefix(part, "https://") {
			subjects.Account = part
		} else {
			subjects.Names = append(subjects.Names, part)
		}
	}
}

// overrideState is the frontend's copy of the stored overrides. It stays in effect while their shard is down.
type overrideState struct {
	// refreshMutex keeps an earlier reply from replacing a later one.
	refreshMutex sync.Mutex
	mutex        sync.Mutex // guards the fields below, and orders the reloads of the limiter
	list         shardapi.OverrideList
	settings     *Settings
}

// reloadLimiter applies change to the state, and the result to the limiter.
func (f *Frontend) reloadLimiter(change func(*overrideState)) {
	f.overrides.mutex.Lock()
	defer f.overrides.mutex.Unlock()
	change(&f.overrides)
	limits := f.overrides.settings.Limits.Clone()
	for _, override := range f.overrides.list.Overrides {
		limits.SetOverride(quota.Kind(override.Limit), override.Subject, override.Count)
	}
	f.limiter.Reload(limits, f.overrides.settings.Frontends)
}

func (f *Frontend) refreshOverrides(ctx context.Context) error {
	f.overrides.refreshMutex.Lock()
	defer f.overrides.refreshMutex.Unlock()
	version := f.overrides.list.Version // Only this function changes it.
	list, err := shardapi.ListOverrides.CallContext(ctx, f.getShard(0), &shardapi.OverridesRequest{Version: version}, overridePollInterval)
	if err == nil && list.Version != version {
		f.reloadLimiter(func(state *overrideState) { state.list = *list })
	}
	return err
}

// followOverrides polls the overrides until Close.
func (f *Frontend) followOverrides() {
	for f.ctx.Err() == nil {
		if err := f.refreshOverrides(f.ctx); err != nil {
			f.config.Logger.Debug("reading the rate limit overrides failed", "error", err)
		}
		_ = timeutil.Sleep(f.ctx, overridePollInterval) // The loop condition checks f.ctx.
	}
}

func (f *Frontend) listOverrides(ctx context.Context, _ *admin.Empty) (*shardapi.OverrideList, error) {
	return shardapi.ListOverrides.CallContext(ctx, f.getShard(0), &shardapi.OverridesRequest{}, adminTimeout)
}

func (f *Frontend) setOverride(ctx context.Context, request *OverrideRequest) (*admin.Empty, error) {
	if err := quota.CheckOverride(quota.Kind(request.Limit), request.Subject, request.Count); err != nil {
		return nil, err
	}
	if len(request.Comment) > maxCommentBytes {
		return nil, fmt.Errorf("the comment has %d bytes, expected at most %d", len(request.Comment), maxCommentBytes)
	}
	if url, _, _ := strings.Cut(request.Subject, " "); strings.HasPrefix(url, "https://") {
		id, ok := f.urls.parseAccount(url)
		if !ok {
			return nil, fmt.Errorf("%.300q is not an account URL of this CA, which starts with %s%s/", url, f.config.BaseURL, pathAccount)
		}
		if _, err := f.fetchExistingAccount(id); err != nil {
			return nil, err
		}
	}
	return f.changeOverride(ctx, shardapi.Override(*request))
}

func (f *Frontend) removeOverride(ctx context.Context, request *OverrideRequest) (*admin.Empty, error) {
	list, err := f.listOverrides(ctx, nil)
	if err != nil {
		return nil, err
	}
	removal := shardapi.Override{Limit: request.Limit, Subject: request.Subject}
	if _, found := slices.BinarySearchFunc(list.Overrides, removal, shardapi.CompareOverrides); !found {
		return nil, fmt.Errorf("%.64s has no stored override for %.300q", request.Limit, request.Subject)
	}
	return f.changeOverride(ctx, removal)
}

func (f *Frontend) changeOverride(ctx context.Context, override shardapi.Override) (*admin.Empty, error) {
	list, err := shardapi.ChangeOverride.CallContext(ctx, f.getShard(0), &shardapi.OverrideChange{Override: override, Version: rand.Uint64() | 1}, adminTimeout)
	if err != nil {
		return nil, err
	}
	if override.Count > 0 && !slices.Contains(list.Overrides, override) {
		return nil, fmt.Errorf("the override is not stored: all overrides would exceed %d bytes, or another command has changed it", shardapi.MaxOverrideBytes)
	}
	_ = f.refreshOverrides(ctx) // The next poll repeats it.
	return &admin.Empty{}, nil
}
