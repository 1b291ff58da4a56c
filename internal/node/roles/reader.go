package roles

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

func (e *Environment) startReader() (*Role, error) {
	certificate, err := e.Keys.GetCACertificate()
	if err != nil {
		return nil, err
	}
	server, err := reader.Start(reader.Config{
		Loop: e.Loop, Mux: e.Network.Mux, Sequencer: e.Groups.GetOwnSequencer(),
		ListReaders: e.Network.ListOwnReaders,
		Tiles:       e.Logs.GetLogStoreOptions(), GetArchive: e.Logs.GetLogArchive, CACertificate: certificate, Logger: e.Logger, Registerer: e.getCARegisterer(),
	})
	if err != nil {
		return nil, err
	}
	e.Logs.StartMaintenance(e.Loop, e.Logger, e.Registry, func() []maintenance.Log {
		logs := e.Logs.ListMaintainedLogs(server.Store())
		for index := range logs {
			logs[index].LandmarkSize = server.GetLandmarkSize(uint16(index + 1))
		}
		return logs
	})
	prefixURLs := e.Config.GetCA().Log.ListNamedURLs()
	e.Listeners.ServeReadOnly(func(request publichttp.Request) publichttp.Response {
		request.Path = publichttp.TrimBasePath(request.Path, prefixURLs...)
		if request.Path == "/" { // Mirrors compare their clocks with the Date of this response.
			if err := e.Loop.CheckClock(); errors.Is(err, clock.ErrWrong) {
				return publichttp.NewError(http.StatusServiceUnavailable, err.Error())
			}
		}
		return server.Serve(request)
	}, e.WaitForCPU)
	return &Role{
		GetStatus: func() nodeapi.RoleStatus { return describeReaderStatus(server.Status()) },
		Close:     server.Close,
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
