package logstore

import (
	"errors"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

//go:generate go tool msgp -file export.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:replace mtc.Hash with:[32]byte
//msgp:vartuple exportedPart

// exportedPart is a part of one log in a backup. It has either Entries, which continue the previous ones, or Batches.
type exportedPart struct {
	LogNumber uint16
	// Size and Root describe the whole log, whose batch records start at ExpiredSize.
	Size        uint64
	Root        mtc.Hash
	ExpiredSize uint64
	Entries     *sequencerapi.EntriesReply
	Batches     *sequencerapi.BatchList
}

// Export passes what Copier.Copy would fetch for targets, in parts, to write. Batch records come first, because they expire soonest.
func (s *Store) Export(targets []Target, write func(part []byte) error) error {
	for i, target := range targets {
		log, err := s.OpenLog(uint16(i + 1))
		if err != nil {
			return err
		}
		header := exportedPart{LogNumber: log.Number, Size: target.Size, Root: target.Root, ExpiredSize: target.ExpiredSize}
		for start := target.ExpiredSize; start < target.CertifiedSize; {
			part := header
			if part.Batches, err = log.readBatches(&sequencerapi.BatchesRequest{Start: start, End: target.CertifiedSize}); err != nil {
				return err
			}
			if err := write(rpc.Encode(&part)); err != nil {
				return err
			}
			start = part.Batches.Records[len(part.Batches.Records)-1].End
		}
		for start := uint64(0); start < target.Size; {
			part := header
			if part.Entries, start, err = log.readEntries(&sequencerapi.EntriesRequest{Start: start, TreeSize: target.Size}); err != nil {
				return err
			}
			if err := write(rpc.Encode(&part)); err != nil {
				return err
			}
		}
	}
	return nil
}

// Import adds the next part from Export to a store that was empty. It verifies entries against the root of their target.
func (s *Store) Import(encoded []byte) error {
	part, err := rpc.Decode[exportedPart](encoded)
	if err != nil {
		return err
	}
	if part.LogNumber == 0 {
		return errors.New("the part has log number 0")
	}
	log, err := s.OpenLog(part.LogNumber)
	if err != nil {
		return err
	}
	if part.Entries != nil {
		if _, err := log.addEntries(log.Tiles.Size(), part.Entries, Target{Size: part.Size, Root: part.Root}); err != nil {
			return err
		}
	}
	if err := log.Batches.DeleteBefore(part.ExpiredSize); err != nil || part.Batches == nil {
		return err
	}
	for i := range part.Batches.Records {
		if err := log.Batches.Append(&part.Batches.Records[i]); err != nil {
			return err
		}
	}
	return nil
}
