# What a reader serves when it cannot follow

**Problem.** One flag, "has caught up since its start", decided everything. A reader that restarted during an outage of the sequencer answered 503 even for immutable tiles. A reader that could
not write stayed ready for 88 s with a frozen checkpoint (both found by a model-labelled review).

**Readiness.** A reader is now also not ready while it knows of a head that its disk has not taken: from an error of the disk until a copy succeeds, or while a copy lasts over 15 s, which
covers a disk that hangs. Counting every failed copy was rejected: under load, the loss of the sequencer interrupts a copy on all readers at once, and none would serve during the outage.

**After a restart.** The disk may be old, so tiles are served, and mutable documents need a confirmation.

| Option | Result |
|---|---|
| Serve everything on the disk | [Served a CRL without an acknowledged revocation](reader-served-old-crls.md). |
| A majority of the readers' disks agree | Two readers that return from one backup confirm each other. |
| A quorum of mirrors has no larger checkpoint | Proves the checkpoint, but not landmarks or CRLs. Not built. |
| Copy from a peer that is ahead | A second source for entries, events and CRLs, to serve what that peer serves already. Not built. |
| Accept a peer that is behind | Its disk may then hold a history that the CA has lost. |
| **A majority has exactly this state, and the others in it are ready** | Chosen. Every response equals that of a ready reader at that moment. |

The reader stays not ready, because it stores no revocation list and can give frontends no status. The confirmed state has its own type, so that no RPC takes it for a floor.

**What cannot be excluded.** A ready peer that has been cut off since before the backup confirms that backup. It serves the same documents itself, as any reader that is cut off does. No party that
can be reached has a later fact, so no rule can tell this case from a quiet CA.

**Tests.** `TestReaderThatCannotWriteIsNotReady`, `TestReaderWhoseWriteHangsIsNotReady`, `TestReaderThatRestartsWithoutTheSequencerServesWhatItsPeerConfirms`,
`TestReaderOnADiskFromBeforeARevocationServesOnlyTilesWithoutTheSequencer`.
