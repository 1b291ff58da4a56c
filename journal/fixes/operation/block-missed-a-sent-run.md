# A block missed a run that was already sent

**Found by** two independent tests of the blocks (model-labelled). In one, the sequencers were paused; in the other, they were killed, and started just after `block` had returned.

**Cause.** The shard applies blocks when it builds a run. Its caller repeats the same bytes for 5 s, a paused sequencer reads them at any later time, and `block` waits for only 2.2 s.

**Fix.** After the rules are stored, `block` searches each shard's backlog for entries that they block, and waits until none is left. After 10 s it succeeds if the sequencer has acknowledged those
that remain, and otherwise fails and names the order. So no blocked entry joins the log after a success.

The first version failed for acknowledged entries too. The script of an earlier bug showed the mistake: it blocks a domain and creates an incident while the mirrors are paused, which the manual allows.

| Option | Result |
|---|---|
| Wait for the outcome of the blocked entries | Chosen. It needs no clock, no stored state and no work for ordinary orders. |
| End the repetitions when the rules change | It leaves the paused sequencer. |
| The sequencer rejects runs that were built under earlier rules | `block` would fail in every outage of the sequencer, even without a blocked entry. |
| A run expires on the sequencer's clock | The sequencer can pause after that check, and a short lease would reject runs under overload. |

**Cost.** During an outage of the sequencer or the mirrors, `block` exits with 1 if the backlog has a blocked entry without an acknowledgment, even one that was never sent: a new leader cannot know that. Each `block` reads the
backlogs once, in pages of 8,192 entries.

**Tests.** `TestBlockFailsWhileAnEntryThatItBlocksIsOnItsWayToTheSequencer`, `TestBlockedEntryOnItsWayToTheSequencerIsReportedUntilItsOutcome`, `TestSearchForABlockedEntryCanSkipOnlyThoseThatAreLogged`.
