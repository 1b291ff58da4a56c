package reader

import (
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/mtc"
)

// DeriveSummary is the path of a status without a stored summary.
func (r *Reader) DeriveSummary(serial mtc.Serial) (logstore.Summary, error) {
	return r.deriveSummary(r.views.current.Load(), serial, false)
}
