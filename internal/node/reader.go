package node

import (
	"cmp"
	"errors"
	"net/http"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/clock"
	"heliotrope.example/mtca/internal/publichttp"
	"heliotrope.example/mtca/internal/reader"
	"heliotrope.example/mtca/internal/tilestore/maintenance"
)

func (n *node) startReader() (*role, error) {
	certificate, err := n.keys.getCACertificate()
	if err != nil {
		return nil, err
	}
	server, err := reader.Start(reader.Config{
		Loop: n.loop, Mux: n.mux, Sequencer: n.getSequencerCaller(),
		ListReaders: n.listOwnReaders,
		Tiles:       n.getLogStoreOptions(), GetArchive: n.getLogArchive, CACertificate: certificate, Logger: n.logger, Registerer: n.getCARegisterer(),
	})
	if err != nil {
		return nil, err
	}
	n.startMaintenance(func() []maintenance.Log {
		logs := n.listMaintainedLogs(server.Store())
		for index := range logs {
			logs[index].LandmarkSize = server.GetLandmarkSize(uint16(index + 1))
		}
		return logs
	})
	prefixURLs := n.config.GetCA().Log.ListNamedURLs()
	n.serveReadOnly(func(request publichttp.Request) publichttp.Response {
		request.Path = publichttp.TrimBasePath(request.Path, prefixURLs...)
		if request.Path == "/" { // Mirrors compare their clocks with the Date of this response.
			if err := n.loop.CheckClock(); errors.Is(err, clock.ErrWrong) {
				return publichttp.NewError(http.StatusServiceUnavailable, err.Error())
			}
		}
		return server.Serve(request)
	})
	return &role{
		getStatus: func() nodeapi.RoleStatus { return describeReaderStatus(server.Status()) },
		close:     server.Close,
	}, nil
}

func describeReaderStatus(status reader.Status) nodeapi.RoleStatus {
	roleStatus := nodeapi.RoleStatus{Ready: status.Ready, Details: status}
	if !status.Ready {
		roleStatus.Reason = cmp.Or(status.Error, "catching up with the sequencer")
	} else if status.CRLNumber == 0 {
		roleStatus.Ready, roleStatus.Reason = false, "waiting for CRLs from the sequencer"
	} else if status.Error != "" {
		roleStatus.Outage = "following the sequencer fails: " + status.Error
	}
	return roleStatus
}
