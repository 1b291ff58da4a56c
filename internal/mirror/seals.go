package mirror

import (
	"errors"
	"io/fs"
	"net/http"
	"slices"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// handleAddSeal stores a seal for a CA whose readers do not (docs/design/log.md, "Seal records"). It has no effect on what the mirror signs.
func (m *Mirror) handleAddSeal(writer http.ResponseWriter, request *http.Request) (response, error) {
	signed, err := parseTextBody(writer, request, mirrorapi.ParseSignedSeal)
	if err != nil {
		return response{}, err
	}
	log, err := m.findLog(signed.Origin)
	if err != nil {
		return response{}, err
	}
	if err := signed.Verify(log.Verifier); err != nil {
		return response{}, newStatusError(http.StatusForbidden, "log signature: %v", err)
	}
	return response{statusCode: http.StatusNoContent}, log.addSeal(signed)
}

func (l *mirroredLog) addSeal(signed *mirrorapi.SignedSeal) error {
	l.sealMutex.Lock()
	defer l.sealMutex.Unlock()
	if view := l.view.Load(); view.isFrozen || errors.Is(view.failure, errClosed) {
		return view.checkWriting()
	}
	added := sequencerapi.SealedTree{Size: signed.Size, Root: signed.Root} // Each origin has its own store.
	trees, err := l.seals.List()
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(slices.Clone(trees), func(tree sequencerapi.SealedTree) bool { return tree == added || tree.Size <= signed.CertifiedSize })
	if len(others) >= mirrorapi.MaxSeals {
		return newStatusError(http.StatusTooManyRequests, "the mirror stores %d seals beyond size %d", len(others), signed.CertifiedSize)
	}
	return l.seals.Add(&sequencerapi.SealRecord{Tree: added, CertifiedSize: signed.CertifiedSize, Signature: signed.Signature})
}

// handleSeals omits a corrupt seal, whose signature is lost, and one that has just become obsolete.
func (l *mirroredLog) handleSeals(http.ResponseWriter, *http.Request) (response, error) {
	trees, err := l.seals.List()
	var body []byte
	for _, tree := range trees {
		record, err := l.seals.Read(tree)
		if errors.Is(err, tilestore.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return response{}, err
		}
		signed := mirrorapi.SignedSeal{
			Checkpoint: mtc.Checkpoint{Origin: l.Origin, Size: tree.Size, Root: tree.Root}, CertifiedSize: record.CertifiedSize, Signature: record.Signature,
		}
		body = append(body, signed.Marshal()...)
	}
	return newTextResponse(body), err
}
