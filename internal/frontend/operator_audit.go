package frontend

import (
	"context"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/mtc"
)

const auditTimeout = 10 * time.Second

// The operations of `mtca admin audit`. Shards are numbered from 0.
const (
	GetAuditScope admin.Operation[admin.Empty, AuditScope]  = "audit-scope"
	FindAudit     admin.Operation[AuditRequest, audit.Page] = "audit"
)

// AuditScope describes the parts of the cluster that records refer to.
type AuditScope struct {
	ShardCount uint16 `json:"shard_count"`
	// CAIDs has the ID of each CA by index.
	CAIDs []mtc.TrustAnchorID `json:"ca_ids"`
	// HasSeveralIssuers means that a serial number alone does not identify a certificate.
	HasSeveralIssuers bool `json:"has_several_issuers"`
}

// AuditRequest asks one shard for a page.
type AuditRequest struct {
	Shard uint16            `json:"shard_index"`
	Find  audit.FindRequest `json:"find"`
}

func (o *operator) registerAuditOperations(server *admin.Server) {
	GetAuditScope.HandleQuery(server, func(context.Context, *admin.Empty) (*AuditScope, error) {
		settings := o.view.Load()
		if err := o.view.ConfirmShardCount(len(settings.Shards)); err != nil {
			return nil, err
		}
		if err := o.view.ConfirmIssuers(settings); err != nil {
			return nil, err
		}
		scope := &AuditScope{ShardCount: uint16(len(settings.Shards)), HasSeveralIssuers: settings.HasSeveralIssuers()}
		for _, ca := range settings.CAs {
			scope.CAIDs = append(scope.CAIDs, ca.ID)
		}
		return scope, nil
	})
	FindAudit.HandleQuery(server, func(_ context.Context, request *AuditRequest) (*audit.Page, error) {
		shard := o.view.GetShard(request.Shard)
		if shard == nil {
			return nil, fmt.Errorf("the cluster has no shard %d", int(request.Shard)+1)
		}
		page, err := audit.Find.Call(shard, &request.Find, auditTimeout)
		if err != nil {
			return nil, fmt.Errorf("shard %d: %w", int(request.Shard)+1, err)
		}
		return page, nil
	})
}
