package frontend

import (
	"net/http"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
)

// maxRecordedPayloadSize is enough for a CSR with an RSA key of 4,096 bits and dozens of names.
const maxRecordedPayloadSize = 4 << 10

// recordRejection records a POST request that the client is to blame for. A stale nonce is part of the protocol.
func (f *Frontend) recordRejection(c *requestContext, problem *acme.Problem) {
	if c.Method != http.MethodPost || problem.Status >= http.StatusInternalServerError || problem.Type == acme.BadNonce {
		return
	}
	record := c.ctx.NewAuditRecord(audit.KindRequestRejected)
	record.Problem = problem
	record.NodeDetail.Message = audit.Truncate(string(c.payload), maxRecordedPayloadSize)
	if orderText, _, _ := strings.Cut(c.resource, "/"); record.Order == nil {
		if id, ok := shardapi.ParseOrderID(orderText); ok {
			record.Order = id[:]
		}
	}
	// The goroutine of a malformed request may have a deep stack from parsing it, and must not keep that while it waits.
	stored := f.config.Recorder.StartRejection(c.Address, record)
	if c.isVerified && problem.Type != acme.Malformed {
		select {
		case <-stored:
		case <-time.After(c.ctx.GetTimeout()):
		}
	}
}
