# What a reader serves when it cannot follow

**Problem.** One flag, "has caught up since its start", decided everything. A reader that restarted during an outage of the sequencer answered 503 even for immutable tiles. A reader that could
not write stayed ready for 88 s with a frozen checkpoint (both found by a model-labelled review).

**Readiness.** A reader is now also not ready while it knows of a head that its disk has not taken: from an error of the disk until a copy succeeds, or while a copy lasts over 15 s, which
covers a disk that hangs. Counting every failed copy was rejected: under load, the loss of the sequencer interrupts a copy on all readers at once, and none would serve during the outage.

**After a restart.** The disk may be old, so tiles are served, and mutable documents need a confirmation.

| Option | Result |
|---|---|
| Serve everything on the disk | [Served a CRL without an acknowledged revocation](fixes/revocation/reader-served-old-crls.md). |
| A majority of the readers' disks agree | Two readers that return from one backup confirm each other. |
| A quorum of mirrors has no larger checkpoint | Proves the checkpoint, but not landmarks or CRLs. Not built. |
| Copy from a peer that is ahead | A second source for entries, events and CRLs, to serve what that peer serves already. Not built. |
| Accept a peer that is behind | Its disk may then hold a history that the CA has lost. |
| **A majority has exactly this state, and the others in it are ready** | Chosen. Every response equals that of a ready reader at that moment. |

**Becoming ready.** At first the confirmation was repeated four times a second, and the reader stayed not ready. So no load balancer sent it requests, frontends got no proof from it, and it stopped
serving when its peer did, which is just when it was needed. A restart of both readers in turn ended all public reads. Now one confirmation makes it ready: it is then a copy of a ready reader that
has lost the sequencer, and has that reader's guarantees. That removed the second set of confirmed documents. It takes the revocation list, which no disk has, from its peers. Its view has no age, so it reports each status as
stale and lists no blocked keys. The digest now covers the last event, because statuses depend on single revocations.

**What no design can do.** Take two runs that end alike for the restarted reader R, with the same disk and the same responses. In the first R's disk is intact. In the second it is a backup, after which
R had published a revocation; the sequencer is unreachable in both.

| R finds | The second run | So R |
|---|---|---|
| No ready peer | All readers return from one backup | Stays not ready. Mirrors could confirm its checkpoint, but have no revocations. |
| A ready peer that is ahead of its disk | That peer was cut off before the revocation | Stays not ready. The peer serves meanwhile. |
| A ready peer that equals its disk | That peer has been cut off since the backup, and the log did not grow in between | Becomes ready. |

No rule can be both safe in the second run and available in the first. The last row accepts the second run, because it needs a backup of exactly the state at which the peer was cut off, and that peer serves the
same documents at the same URL. Following a peer that is ahead would turn every empty disk into a copy of any cut-off reader.

**Tests.** `TestReaderThatCannotWriteIsNotReady`, `TestReaderWhoseWriteHangsIsNotReady`, `TestReaderThatRestartsWithoutTheSequencerServesWhatItsPeerConfirms`,
`TestReaderOnADiskFromBeforeARevocationServesOnlyTilesWithoutTheSequencer`.
