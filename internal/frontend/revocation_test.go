package frontend

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// The shard has lost the order of the logged entry. It may have given that position to an order of the test account.
func TestRevocationAfterDataLossFollowsTheLog(t *testing.T) {
	ca := testlog.NewCA(t, mtc.SchemeEd25519Padded)
	logged, displaced := ca.NewEntry("logged.test", time.Now()), ca.NewEntry("displaced.test", time.Now())
	for name, test := range map[string]struct {
		stored         *shardapi.Issuance
		presented      []byte
		isSignedByKey  bool
		expectedStatus int
	}{
		"its key":                            {nil, logged, true, http.StatusOK},
		"its key, beside a displaced entry":  {&shardapi.Issuance{Entry: displaced}, logged, true, http.StatusOK},
		"another account":                    {nil, logged, false, http.StatusForbidden},
		"the account of the displaced entry": {&shardapi.Issuance{Entry: displaced}, logged, false, http.StatusForbidden},
		"the displaced entry":                {&shardapi.Issuance{Entry: displaced}, displaced, false, http.StatusNotFound},
	} {
		t.Run(name, func(t *testing.T) {
			mux, loop, isRevoked := rpc.NewMux(), eventloop.New(), new(atomic.Bool)
			t.Cleanup(loop.Stop)
			answerWith(mux, shardapi.GetIssuance, func(*shardapi.Position) shardapi.IssuanceReply { return shardapi.IssuanceReply{Issuance: test.stored} })
			answerWith(mux, shardapi.GetControl, func(*shardapi.ControlRequest) shardapi.ControlReply { return shardapi.ControlReply{} })
			answerWith(mux, readerapi.GetStatus, func(*readerapi.StatusRequest) readerapi.SerialStatus {
				return readerapi.SerialStatus{Location: sequencerapi.Location{Found: true}}
			})
			answerWith(mux, readerapi.LookUp, func(*readerapi.SerialRequest) readerapi.EntryReport { return readerapi.EntryReport{Entry: logged} })
			answerWith(mux, sequencerapi.Revoke, func(*sequencerapi.RevokeRequest) sequencerapi.RevokeReply {
				isRevoked.Store(true)
				return sequencerapi.RevokeReply{}
			})
			peers := rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}
			subscriber := newTestAccountWithShard(t, func(shard rpc.Caller) rpc.Caller {
				return methodOverride{methodOverride{shard, peers, shardapi.GetIssuance.ID()}, peers, shardapi.GetControl.ID()}
			})
			settings := subscriber.frontend.settings.Load().Settings
			settings.Groups.Readers, settings.Groups.Sequencer = rpc.NewGroupCaller(loop, []rpc.Caller{peers}), rpc.NewGroupCaller(loop, []rpc.Caller{peers})
			testutil.RequireNoError(t, subscriber.frontend.Reload(settings))
			if test.isSignedByKey {
				subscriber.account = testutil.Must(acmeclient.NewAccount(ca.SubscriberKey))
			}
			log := ca.NewLog(1)
			certificate := base64.RawURLEncoding.EncodeToString(log.BuildStandalone(log.Append(test.presented)))
			response := subscriber.post(t, pathRevoke, fmt.Sprintf(`{"certificate":%q}`, certificate))
			if response.Status != test.expectedStatus || isRevoked.Load() != (test.expectedStatus == http.StatusOK) {
				t.Errorf("status %d, body %s, revoked: %t; expected status %d", response.Status, response.Body, isRevoked.Load(), test.expectedStatus)
			}
		})
	}
}
