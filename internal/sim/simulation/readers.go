package simulation

import (
	"fmt"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
)

const recordingReaderCount = 2

// addRecordingReaders starts stand-ins for readers that store only seal records.
func (c *cluster) addRecordingReaders() {
	for i := range recordingReaderCount {
		machine := c.AddMachine(fmt.Sprint("recording-reader-", i+1), rpc.RoleReader, func(p *simenv.Process) func() {
			serveSealRecords(p, func() sequencerapi.Head { return sequencerapi.Head{} })
			return nil
		})
		c.recordingReaders, c.shape.readerNames = append(c.recordingReaders, machine), append(c.shape.readerNames, machine.Name)
		machine.Start()
	}
}

// serveSealRecords runs a reader's real seal store on the disk of p.
func serveSealRecords(p *simenv.Process, getHead func() sequencerapi.Head) {
	seals := logstore.NewSealStore(p.FS, "/data/"+logstore.SealDirectoryName)
	seals.Serve(p.Mux, p)
	readerapi.GetStoredHead.Handle(p.Mux, func(_ *rpc.Empty, reply func(*sequencerapi.Head, error)) {
		head := getHead()
		trees, err := seals.List()
		head.SealedTrees = trees
		reply(&head, err)
	})
}

// stopReaders makes one or all of the recording readers unavailable.
func (f *faultInjector) stopReaders(*node) {
	for _, machine := range f.recordingReaders[f.Random.IntN(recordingReaderCount):] {
		if f.SampleChance(0.5) {
			machine.Pause()
			f.after(maxFaultLength, machine.Resume)
		} else {
			machine.CutPower()
			f.after(maxFaultLength, machine.Start)
		}
	}
}
