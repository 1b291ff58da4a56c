# A reload forgot that the log had signed another branch

- **Found by** an independent review of the core (model-labelled), and reproduced in virtual time.
- **Symptom.** A CA and one mirror returned to size 100, and the CA continued on another branch. The mirror saw its peers' checkpoints of size 600, and stopped. After a reload while those peers were down, it cosigned size 900 of the second branch.
- **Cause.** A reload opens a log below its minimum size again, so that it uses new sources. The new query skips peers that do not respond. Operators reload daily.
- **Fix.** The reopened log inherits the peers' cosigned checkpoints.
- **Rejected.** Keeping a log open while its reason is the conflict: every 2 s that reason is replaced by "below its floor", until the next upload.
- **What remains.** A restart forgets them, as before: it relies on the CA's own rollback check. With `floor_from_checkpoint` nothing is inherited, because pending checkpoints can be discarded; that mode needs a peer quorum instead.
- **Test.** `TestReloadKeepsTheCheckpointsOfUnreachablePeers`
