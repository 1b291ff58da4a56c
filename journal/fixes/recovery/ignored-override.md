# An override that did nothing

An independent test of restores (model-labelled) ran `override-floor` on the survivor within a second of the loss of the other two disks. The command reported success, and the group
went on waiting. It did nothing on a ready replica, so that an override on each survivor would start only one history, but a replica stays ready until its
election timeout. The same held for the follower of a leader that waits for an override.

The replica now skips the override only if the leader confirms, with a quorum, that it serves.

Test: `TestOverrideOnReadyReplicaActsOnlyIfTheGroupIsLost`.
