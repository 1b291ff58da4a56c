package state

import (
	"slices"

	"heliotrope.example/mtca/mtc"
)

func (m *Machine) applyRefutation(refutation *Refutation) {
	m.RefutedMirrorIDs = slices.DeleteFunc(slices.Clone(m.RefutedMirrorIDs), func(id string) bool { return id == refutation.MirrorID })
	if refutation.IsRefuted {
		m.RefutedMirrorIDs = append(m.RefutedMirrorIDs, refutation.MirrorID)
	}
}

// IsMirrorRefuted reports whether the mirror with id has claimed a false pending size, and has not cosigned since.
func (v *View) IsMirrorRefuted(id string) bool {
	return slices.Contains(v.machine.RefutedMirrorIDs, id)
}

// GetCheckedEnd returns the serial number that followed the entries at the last history check, or 0 if that is unknown.
func (v *View) GetCheckedEnd() mtc.Serial { return v.machine.CheckedEnd }
