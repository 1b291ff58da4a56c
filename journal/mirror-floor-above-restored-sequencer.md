# Mirrors and a restored sequencer waited for each other

**Found by** seed 1000001476 of the simulation's recoveries. It is open, and was not reproduced on separate processes.

Three restarted mirrors took a sealed size of 1 as their floor. The sequencer was restored to size 0 before any mirror received that checkpoint.
Its rollback check waits for 3 mirrors that are above their floors, and they wait for an entry that no node has. No mirror holds a checkpoint, so
the sequencer does not halt either, and its status names no way out. Nothing is lost or signed.

No fix was tried. A mirror could report its floor in the rollback check, and a floor above the sealed size could halt the sequencer as a
lost pending checkpoint does.

**Test.** `TestKnownIssueMirrorFloorsAboveARestoredSequencerStopIssuance`.
