package mirror

import (
	"net/http"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/mtc"
)

// diskReserveDivisor gives the part of the disk that a CA with more than an equal share cannot use.
const diskReserveDivisor = 10

var errOverDiskShare = newStatusError(http.StatusServiceUnavailable, "the mirror's disk is nearly full, and this CA's logs use more than an equal share of it")

// startDiskCheck keeps one CA from filling the disk for the others. It runs on the loop.
func (m *Mirror) startDiskCheck() {
	logs := m.listLogs()
	hasSeveralCAs := len(logs) > 0 && logs[0].Verifier.ID() != logs[len(logs)-1].Verifier.ID()
	if !m.isMeasuringDisk && (hasSeveralCAs || len(logs) > 0 && logs[0].isOverDiskShare.Load()) {
		m.isMeasuringDisk = true
		m.config.Loop.Go(func() { m.checkDiskShares(logs) }, func() { m.isMeasuringDisk = false })
	}
}

// checkDiskShares measures the logs only while the reserve is in use. The CAs then have equal shares of the space that
// logs can use, which is their size and the free space. Other files and reserved blocks may take most of the disk.
func (m *Mirror) checkDiskShares(logs []*mirroredLog) {
	sizes, capacity := make(map[mtc.TrustAnchorID]int64), int64(0)
	if usage, err := m.config.FS.GetDiskUsage(m.config.Directory); err == nil && usage.AvailBytes < usage.TotalBytes/diskReserveDivisor {
		capacity = int64(usage.AvailBytes)
		for _, log := range logs {
			size := measureDirectory(m.config.FS, log.directory)
			sizes[log.Verifier.ID()] += size
			capacity += size
		}
	}
	for _, log := range logs {
		size := sizes[log.Verifier.ID()]
		isOver := size*int64(len(sizes)) > capacity
		if wasOver := log.isOverDiskShare.Swap(isOver); isOver && !wasOver {
			log.logger.Warn("not cosigning", "error", errOverDiskShare, "ca_bytes", size, "share_bytes", capacity/int64(len(sizes)))
		}
	}
}

// measureDirectory returns the bytes of the files below path. It omits what it cannot read, such as a file that was just pruned.
func measureDirectory(fs vfs.FS, path string) (size int64) {
	names, _ := fs.List(path)
	for _, name := range names {
		if info, err := fs.Stat(fs.PathJoin(path, name)); err == nil && info.IsDir() {
			size += measureDirectory(fs, fs.PathJoin(path, name))
		} else if err == nil {
			size += info.Size()
		}
	}
	return size
}
