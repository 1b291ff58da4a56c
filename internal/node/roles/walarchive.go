package roles

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/datadir"
	"heliotrope.example/mtca/internal/walarchive/archivenode"
)

func (e *Environment) startWALArchive() *Role {
	server := archivenode.Start(archivenode.Config{
		Disk: archivenode.DiskOptions{FS: vfs.Default, Directory: datadir.GetWALArchivePath(e.Config), Logger: e.Logger},
		Mux:  e.Network.Mux, GetGroup: config.GetReplicaGroup, Registerer: e.Registry,
	})
	return &Role{Close: server.Close, GetStatus: func() nodeapi.RoleStatus {
		status := server.GetStatus()
		return nodeapi.RoleStatus{Ready: status.Reason == "", Reason: status.Reason, Fault: status.Fault, Details: status}
	}}
}
