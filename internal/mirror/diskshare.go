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

// checkDiskShares measures the logs only while the reserve is in use. A CA's share is then the mean of all CAs' sizes.
func (m *Mirror) checkDiskShares(logs []*mirroredLog) {
	sizes, totalSize := make(map[mtc.TrustAnchorID]int64), int64(0)
	if usage, err := m.config.FS.GetDiskUsage(m.config.Directory); err == nil && usage.AvailBytes < usage.TotalBytes/diskReserveDivisor {
		for _, log := range logs {
			size := measureDirectory(m.config.FS, log.directory)
			sizes[log.Verifier.ID()] += size
			totalSize += size
		}
	}
	for _, log := range logs {
		log.isOverDiskShare.Store(sizes[log.Verifier.ID()]*int64(len(sizes)) > totalSize)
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
