# A block missed a run that was already sent

**Found by** two independent tests of the blocks (model-labelled). In one, the sequencers were paused; in the other, they were killed, and started just after `block` had returned.

**Cause.** The shard applies blocks when it builds a run. Its caller repeats the same bytes for 5 s, a paused sequencer reads them at any later time, and `block` waits for only 2.2 s.

**Fix.** After the rules are stored, `block` searches each shard's backlog for blocked entries that the sequencer has not acknowledged, and waits for their outcome. After 10 s it succeeds if the sequencer has
acknowledged those that remain, and otherwise fails and names the order. So no blocked entry joins the log after a success.

The first version failed for acknowledged entries too, and the second waited 10 s for them. The script of an earlier bug showed both mistakes: it blocks a domain and creates an incident while the mirrors are paused,
which the manual allows. After the wait, `incident create` asked for `--skip-backlog`, because a shard stops vouching for an acknowledgment once a poll for the outcome has timed out. That refusal remains for any
incident that is created later in such an outage.

| Option | Result |
|---|---|
| Wait for the outcome of the blocked entries | Chosen. It needs no clock, no stored state and no work for ordinary orders. |
| End the repetitions when the rules change | It leaves the paused sequencer. |
| The sequencer rejects runs that were built under earlier rules | `block` would fail in every outage of the sequencer, even without a blocked entry. |
| A run expires on the sequencer's clock | The sequencer can pause after that check, and a short lease would reject runs under overload. |

**Cost.** During an outage of the sequencer or the mirrors, `block` exits with 1 if the backlog has a blocked entry without an acknowledgment, even one that was never sent: a new leader cannot know that. Each `block` reads the
backlogs once, in pages of 8,192 entries.

**Tests.** `TestBlockFailsWhileAnEntryThatItBlocksIsOnItsWayToTheSequencer`, `TestBlockedEntryOnItsWayToTheSequencerIsReportedUntilItsOutcome`, `TestSearchForABlockedEntryCanSkipOnlyThoseThatAreLogged`, `TestBlockDoesNotWaitForAnEntryThatIsLogged`.
