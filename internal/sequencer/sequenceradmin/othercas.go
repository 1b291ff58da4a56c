package sequenceradmin

import (
	"context"
	"fmt"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
)

// The queries about the cluster's other CAs, whose subscribers may renew at this one.
const (
	// ListOtherCAs describes the active ones. It fails if a retired one may have had an unexpired certificate at the request's time.
	ListOtherCAs admin.Operation[sequencerapi.OverviewRequest, OtherCAList] = "list-other-cas"
	// ListOtherCertificateNames is ListCertificateNames for one of them.
	ListOtherCertificateNames admin.Operation[OtherCAQuery, sequencerapi.CertificateNames] = "list-other-certificate-names"
)

// OtherCA is an active or retired CA of the cluster.
type OtherCA struct {
	Index int
	ID    mtc.TrustAnchorID
	// Sequencer is nil if the CA is retired.
	Sequencer rpc.Caller
}

// OtherCAList has the logs of each CA by its index.
type OtherCAList struct {
	Logs map[int]*LogList `json:"logs"`
}

// OtherCAQuery is a query for the CA with CAIndex.
type OtherCAQuery struct {
	CAIndex int                           `json:"ca_index"`
	Query   sequencerapi.CertificateQuery `json:"query"`
}

// DescribeOtherCAs serves ListOtherCAs.
func (s *Service) DescribeOtherCAs(_ context.Context, request *sequencerapi.OverviewRequest) (_ *OtherCAList, err error) {
	list := &OtherCAList{Logs: make(map[int]*LogList)}
	for _, ca := range s.GetOtherCAs() {
		if ca.Sequencer == nil {
			err = s.checkRetiredCA(ca.Index, request.UnexpiredAt)
		} else {
			list.Logs[ca.Index], err = sequencerapi.GetOverview.Call(ca.Sequencer, request, backlogTimeout)
		}
		if err != nil {
			return nil, fmt.Errorf("CA %v: %w", ca.ID, err)
		}
	}
	return list, nil
}

// checkRetiredCA returns nil if all certificates of the CA with caIndex had expired at a Unix time.
func (s *Service) checkRetiredCA(caIndex int, at int64) error {
	for index, shard := range s.ListShards() {
		progress, err := shardapi.GetProgress.Call(shard, &shardapi.ProgressRequest{CAIndex: caIndex}, backlogTimeout)
		if err != nil {
			return fmt.Errorf("shard-%d: %w", index+1, err)
		} else if progress.LastNotBefore+state.MaxLifetimeSeconds+state.MaxClockSkewSeconds >= at {
			return fmt.Errorf("it is retired, and shard-%d has certificates of it that may have been unexpired when the window was set", index+1)
		}
	}
	return nil
}

// ListOtherNames serves ListOtherCertificateNames.
func (s *Service) ListOtherNames(ctx context.Context, request *OtherCAQuery) (*sequencerapi.CertificateNames, error) {
	for _, ca := range s.GetOtherCAs() {
		if ca.Index == request.CAIndex && ca.Sequencer != nil {
			return listNames(ctx, ca.Sequencer, &request.Query)
		}
	}
	return nil, fmt.Errorf("the CA with index %d is not active", request.CAIndex)
}
