package main

import (
	"context"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
	"heliotrope.example/mtca/internal/testutil"
)

// startNodeWithTime returns the flags for a sequencer replica whose leader has the Unix time leaderTime.
func startNodeWithTime(t *testing.T, leaderTime int64) nodeFlags {
	token, directory := strings.Repeat("a", 64), t.TempDir()
	operations := admin.NewServer(token, slog.New(slog.DiscardHandler))
	sequenceradmin.ListLogs.HandleQuery(operations, func(context.Context, *admin.Empty) (*sequenceradmin.LogList, error) {
		return &sequenceradmin.LogList{Time: leaderTime}, nil
	})
	server := httptest.NewServer(operations)
	t.Cleanup(server.Close)
	flags := nodeFlags{Config: filepath.Join(directory, "node.toml")}
	text := fmt.Sprintf("name = 'sequencer-1'\nrole = 'sequencer'\nlisten = {status = %q, internal = ':1'}\n[files]\nadmin_token = 'admin.token'\n", server.Listener.Addr())
	for _, key := range []string{"cluster", "trust", "signing_key", "internal_roots", "internal_certificate", "internal_key"} {
		text += key + " = 'absent'\n"
	}
	testutil.RequireNoError(t, os.WriteFile(flags.Config, []byte(text), 0o600))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "admin.token"), []byte(token), 0o600))
	return flags
}

func TestGracePeriodEndsADayAfterTheWindowOnTheLeadersClock(t *testing.T) {
	for _, windowEnd := range []time.Time{time.Now().AddDate(-1, 0, 0), time.Now().AddDate(1, 0, 0)} {
		for name, test := range map[string]struct {
			windowEnd     int64
			counts        *sequenceradmin.ReplacementCounts
			elapsed       time.Duration
			expectedError string
		}{
			"at the window's end":     {windowEnd.Unix(), &sequenceradmin.ReplacementCounts{Total: 2, Unreplaced: 1}, 0, "sites have until"},
			"second server of a name": {windowEnd.Unix(), &sequenceradmin.ReplacementCounts{Total: 2, Uncertain: 2}, 23 * time.Hour, "sites have until"},
			"unknown count":           {windowEnd.Unix(), nil, 23 * time.Hour, "sites have until"},
			"unconfirmed clock":       {windowEnd.Unix(), nil, -time.Duration(windowEnd.Unix()) * time.Second, "is not confirmed"},
			"all replaced":            {windowEnd.Unix(), &sequenceradmin.ReplacementCounts{Total: 2}, -time.Hour, "<nil>"},
			"a day later":             {windowEnd.Unix(), &sequenceradmin.ReplacementCounts{Total: 2, Unreplaced: 2}, 24 * time.Hour, "<nil>"},
			"no window":               {0, nil, 0, "<nil>"},
		} {
			progress := renewalProgress{&sequencerapi.RenewalSchedule{LastWindowEnd: test.windowEnd}, test.counts}
			err := progress.checkGracePeriod(t.Context(), startNodeWithTime(t, windowEnd.Add(test.elapsed).Unix()))
			if !strings.Contains(fmt.Sprint(err), test.expectedError) {
				t.Errorf("%s: error %v, expected %q", name, err, test.expectedError)
			}
		}
	}
}
