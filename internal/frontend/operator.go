package frontend

import (
	"context"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/accounts"
	"heliotrope.example/mtca/internal/frontend/blockedkeys"
	"heliotrope.example/mtca/internal/frontend/certificates"
	"heliotrope.example/mtca/internal/frontend/cluster"
)

// operator runs the commands of `mtca admin` that a frontend serves.
type operator struct {
	urls        urlSet
	checkCA     func(caIndex int) error // Config.CheckCA
	view        *cluster.View
	store       *accounts.Store
	pauses      *accounts.Pauses
	blockedKeys *blockedkeys.Set
	records     *certificates.Records
}

// RegisterOperations adds the frontend's operations to server.
func (f *Frontend) RegisterOperations(server *admin.Server) { f.operator.register(server) }

func (o *operator) register(server *admin.Server) {
	LookUpEvidence.HandleQuery(server, func(_ context.Context, request *EvidenceRequest) (*EvidenceReport, error) {
		return o.fetchEvidence(request)
	})
	ChangeRules.Handle(server, o.changeRules)
	ListRules.HandleQuery(server, func(context.Context, *admin.Empty) (*shardapi.RuleList, error) {
		err := o.view.CopyRules(o.view.GetShard(0), cluster.RuleTimeout)
		return new(o.view.GetRules()), err
	})
	SetShares.Handle(server, o.setShares)
	ListShares.HandleQuery(server, func(context.Context, *admin.Empty) (*ShareList, error) {
		err := o.view.CopyRules(o.view.GetShard(0), cluster.RuleTimeout)
		return o.listShares(), err
	})
	SetSuspended.Handle(server, o.setSuspended)
	o.registerPauseOperations(server)
	o.registerAuditOperations(server)
}
