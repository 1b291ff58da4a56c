package shard

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

func (s *Shard) registerIncidentHandlers(mux *rpc.Mux) {
	registerHandler(s, mux, shardapi.ListSerials, synchronizeRead[shardapi.ListOrdersRequest](s),
		func(request *shardapi.ListOrdersRequest, reply func(*shardapi.SerialsReply, error)) error {
			queueOrderRead(s, func(v orderView) (*shardapi.SerialsReply, error) { return v.listSerials(request) }, reply)
			return nil
		})
	registerHandler(s, mux, shardapi.SuspendAccount, synchronizeWrite[*shardapi.SuspensionRequest](s, commandSuspendAccount),
		func(request *shardapi.SuspensionRequest, reply func(*shardapi.AccountReply, error)) error {
			return s.respondWithAccount(request.ID, reply)
		})
	registerHandler(s, mux, shardapi.ChangeOverride, synchronizeWrite[*shardapi.OverrideChange](s, commandChangeOverride),
		respondWithRecord(s, &s.accountReads, func(reader writebuffer.Reader, _ *shardapi.OverrideChange) (*shardapi.OverrideList, error) {
			return getOverrides(reader, overridesPartList)
		}))
	registerHandler(s, mux, shardapi.ListOverrides, synchronizeRead[shardapi.OverridesRequest](s),
		respondWithRecord(s, &s.accountReads, func(reader writebuffer.Reader, request *shardapi.OverridesRequest) (*shardapi.OverrideList, error) {
			if current, err := getOverrides(reader, overridesPartVersion); err != nil || current.Version == request.Version {
				return current, err
			}
			return getOverrides(reader, overridesPartList)
		}))
}

// suspendAccount raises the version, so that an update from before the suspension fails.
func (s *state) suspendAccount(buffer *writebuffer.Buffer, _ time.Time, request *shardapi.SuspensionRequest) error {
	account, err := getAccount(buffer, request.ID)
	if account == nil || account.Suspended == request.Suspended {
		return err
	}
	account.Suspended = request.Suspended
	account.Version++
	s.onAccountRestricted(account.ID)
	s.accounts.evict(account.ID)
	return s.putRecord(buffer, makeAccountKey(account.ID), account)
}

// The version has a record of its own, because every frontend polls it.
const (
	overridesPartVersion = 0
	overridesPartList    = 1
)

func getOverrides(reader writebuffer.Reader, part byte) (*shardapi.OverrideList, error) {
	list, err := getRecord[shardapi.OverrideList](reader, []byte{tableOverrides, part})
	return cmp.Or(list, new(shardapi.OverrideList)), err
}

func (s *state) changeOverride(buffer *writebuffer.Buffer, _ time.Time, change *shardapi.OverrideChange) error {
	list, err := getOverrides(buffer, overridesPartList)
	if err != nil {
		return err
	}
	index, found := slices.BinarySearchFunc(list.Overrides, change.Override, shardapi.CompareOverrides)
	if found {
		list.Overrides = slices.Delete(list.Overrides, index, index+1)
	}
	if change.Override.Count > 0 {
		list.Overrides = slices.Insert(list.Overrides, index, change.Override)
	}
	byteCount := 0
	for _, override := range list.Overrides {
		byteCount += len(override.Subject) + len(override.Comment)
	}
	if byteCount > shardapi.MaxOverrideBytes {
		return nil
	}
	list.Version = change.Version
	return errors.Join(s.putRecord(buffer, []byte{tableOverrides, overridesPartList}, list),
		s.putRecord(buffer, []byte{tableOverrides, overridesPartVersion}, &shardapi.OverrideList{Version: list.Version}))
}

// listSerials requires a view off the loop.
func (v orderView) listSerials(request *shardapi.ListOrdersRequest) (*shardapi.SerialsReply, error) {
	account, err := getAccount(v.reader, request.Account)
	if err != nil {
		return nil, err
	}
	reply := &shardapi.SerialsReply{HasAccount: account != nil}
	reply.Last, err = v.visitOrders(request, func(current *shardapi.OrderState) {
		if current.Serial != 0 {
			reply.Serials = append(reply.Serials, current.Serial)
		} else if current.Finalization.Stage == shardapi.FinalizationSequenced {
			reply.UncertifiedCount++
		}
	})
	return reply, err
}
