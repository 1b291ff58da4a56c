# An unreadable head hid the whole archive

**Found by** reading (model-labelled), and then reproduced in the simulation, in three forms:

1. The store lists a head beyond the replicas' logs, but fails the read. After 5 s the group served its old disks.
2. The head is corrupt and of a later generation, and the store fails during the replay. The group served its old disks.
3. Only the head is unreadable, for good. `recover` replayed nothing, so with empty disks it lost the whole group.

**Cause.** A failed read of the head counted as an outage, and [a name proves nothing](../../missing-head.md) outside the replica's own generation.

**Fix.** A replica remembers a listed head of its own generation. It also looks for an intact object of the head's generation, among four predecessors and the manifest, and replays up to it as to any head.
That replay never counts as a consultation, so the group waits for the head and advises no `recover`. An override first replays once more, because it may adopt a suspended object.

**Rejected.** A keyed marker for each generation, which a listing could authenticate. It would add a kind of object only for a later generation without any readable object.
That case now equals an archive that is unreachable at the start.

**Cost.** Old disks wait while their archive fails reads, where they used to serve after 5 s. Current disks do not.

**Tests.** `TestOldDisksWaitForAHeadThatIsOnlyListed`, `TestOldDisksRememberALaterGenerationWithACorruptHead`, `TestOverrideGivesUpOnlyAnUnreadableHead`, `TestOverrideReplaysASuspendedArchiveUpToItsUnreadableHead`.
