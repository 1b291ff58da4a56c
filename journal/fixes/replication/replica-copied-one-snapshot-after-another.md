# A restarted sequencer replica copied one snapshot after another

**Found by** [the storm on 369 cores](../../storm-table-1.md). The killed leader of the sequencer returned after a minute, and then copied snapshots of 145 to 260 s each
until the run ended. The group had no spare replica for 11 minutes.

**Causes.** The storm's logs do not show which of the last three repeated the copy. Each does so in a simulated group.

1. The group kept 256 MiB of log for a replica that was down. At 50,000 entries/s the sequencer writes that in 55 s.
2. It kept more only on the leader, and only while the replica had responded within 0.4 s. One pause, such as that for loading the snapshot, or a change of
   leader deleted the log that follows the snapshot.
3. The leader repeats its offer after each heartbeat. One that crossed the acknowledgment of the finished snapshot named a later index, and so started
   another download. The chance is the round trip, with both event loops' queues, divided by 100 ms.
4. Five failed requests within half a second discarded a download of any length. After a change of leader one was enough, because followers send each other nothing.

**Fix.** The leader keeps up to 8 GiB for each replica that has responded within 10 minutes, or that it has not led for that long. It tells the followers where its
log starts, and they keep the same. A follower whose applied index has reached that start answers an offer with an acknowledgment. A download waits for its
source as long as it has run, up to the 30 s after which the export expires.

On real processes at 50,000 entries/s, in one run each, the leader was killed for 70 s. Before the fix it copied a snapshot for 15 s, and began another 1 ms after installing it, which is cause 3.
Afterwards it was ready 18 s after its start, without a snapshot.

I first wanted to keep as much log as the state has bytes, which is the break-even point. But Pebble's size depends on its background work, so the simulation
could not replay that.

**Tests.** `TestRestartedReplicaCatchesUpFromTheLog`, `TestLogIsKeptDuringADownloadAndAChangeOfLeader`, `TestOfferThatCrossesTheAcknowledgmentStartsNoDownload` and
`TestLongDownloadOutlastsAShortOutageOfItsSource`. The earlier tests and the simulation set `PeerRetentionTime` to between 0.4 and 6.4 s, so that they still copy snapshots.

**Cost.** While a replica is down, the others store up to 10 minutes of log: 2.8 GB on a sequencer replica in a storm, and nothing more than before at ordinary load. A start reads all
of that log. The status in Raft's messages has one more field. At first this retention [could fill the disks](retained-log-filled-the-disks.md).
