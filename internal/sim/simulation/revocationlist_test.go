package simulation

import (
	"testing"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// The leader waits for the list only until a timeout, so the test needs virtual time.
func TestRevocationIsListedBeforeItIsAcknowledged(t *testing.T) {
	const revocationCount = 20
	s := startScenario(t)
	s.issue(revocationCount)
	dialSequencer := func(name string, role rpc.Role) rpc.Caller {
		machine := s.AddMachine(name, role, func(*simenv.Process) func() { return nil })
		machine.Start()
		return machine.Process().DialLeader(s.sequencers.listNames())
	}
	revoker, lister := dialSequencer("revoker", rpc.RoleFrontend), dialSequencer("lister", rpc.RoleReader)
	for index := range uint64(revocationCount) {
		var list *verify.RevocationList
		sequencerapi.Revoke.Go(revoker, &sequencerapi.RevokeRequest{Serial: mtc.NewSerial(1, index)}, callTimeout, func(_ *sequencerapi.RevokeReply, err error) {
			testutil.RequireNoError(t, err)
			sequencerapi.FetchRevocationList.Go(lister, &sequencerapi.RevocationListRequest{}, callTimeout, func(reply *sequencerapi.RevocationListReply, err error) {
				testutil.RequireNoError(t, err)
				var serials []byte
				list, serials, err = verify.ParseRevocationHeader(s.ca.verifier, reply.Part.Data)
				testutil.RequireNoError(t, err)
				testutil.RequireNoError(t, list.DecodeSerials(serials, nil))
			})
		})
		s.waitUntil("the list is fetched", func() bool { return list != nil })
		if list.Serials.Len() != index+1 {
			t.Fatalf("after %d acknowledged revocations the list has %d", index+1, list.Serials.Len())
		}
	}
}
