# A known head of the archive that the replicas are missing

**Problem.** Independent tests (model-labelled) interrupted a replay for 4 s. The replicas took the error for a finished consultation, joined on their old disks, suspended the
archive and served a deactivated account. They had all seen that the archive was ahead of them.

| Option | Result |
|---|---|
| Never end a replay at a transient error | A replica that only lags stays out of a running group while the archive is down. A restart forgets the head. |
| Make the head the minimum position of the restart rule | Any entry of a new history compares higher, so a leader on old disks passes it. |
| Let the leader object while it is missing the head | The leader still appends empty entries. Disks from within a suspension apply them, and then conflict with the archive. If only the leader cannot reach the archive, nobody replays. |
| Send a replica whose replay has failed back to the restart rule | In a group of 3 with a dead replica, one reset connection then stops the group for good. |
| **Store the head, send it with each request, and count as caught up only with it** | Chosen. No replica campaigns, so all keep replaying. The rounds of the restart rule supply the reason, and find a peer that has the entry. |

The first four were rejected by reasoning, not built.

A round advises `recover` only if no peer has the entry and the archive has given a final answer. An override ends the wait through its number, which is a term above the head.
An override on a replica that had joined used to be a separate path without a replay. It now leaves the group and repeats the restart rule.

An unreadable head counts only within the generation of the replica's own log. The first version stored any, and an independent test (model-labelled) then stopped an intact group
for good with another CA's object, whose name nothing authenticates. `TestUnreadableObjectOfAnUnknownGenerationIsNotRemembered` covers that.

**`recover`** decides by one measure of progress instead of a list of states: a replica is stalled once it has not been ready, copied data, or changed its term or applied index for 6 s.
The first version measured only the replica that got the command. `TestReplaySeeds` then found an override 40 ms before an election, on a replica that had waited for two replaying peers.

**Cost.** A group that has seen the head waits as long as its archive is down, where it used to serve old data after 5 s. A replay adds two writes of the hard state. Orders pay nothing.

**Checks.** On the earlier code, 34 of the first 40 seeds of `TestReplaySeeds` failed, before it had the episode of needless commands.
