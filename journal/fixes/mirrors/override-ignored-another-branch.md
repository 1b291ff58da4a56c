# `override-floor` ignored a peer's other branch

**Found by** an independent test of the core (model-labelled). A CA signed two branches. The mirror on the minority's branch restarted, and the override succeeded in both states for which the manual prescribes it.

**Cause.** The command refused only if the minimum size had already shown a conflict. Without the CA the mirror stores no peer's checkpoint, and below its minimum size it compares no root.

**Fix.** The command first reads each peer's checkpoint, and compares the roots of the smaller of the two sizes. A larger peer's tiles are authenticated by its checkpoint.

**A second case,** from an independent test of that fix (model-labelled): peers that have restarted too respond with 503, because of the same conflict. The command now reads their pending checkpoints.

**Failed attempt.** That fallback first required `logclient.ErrUnavailable`, and did nothing on real mirrors: their 503 has `Retry-After`, which hid that error, and the test's mock had none.
I had also assumed that such a peer serves no tiles, and listed its larger branch as a known issue. It does serve them.

**What remains.** A restarted peer whose pending checkpoint is larger, and has no entries yet, serves no tiles for it. That test showed it on real processes. Its stored checkpoint would show the branch; that was not tried
(`TestKnownIssueOverrideMissesALargerPendingBranchWithoutTiles`).

**Rejected.** Refusing while a peer does not respond: the command exists for logs whose other copies may be gone too.

**Cost.** Up to 10 s for each log.

**Tests.** `TestOnlyAProvenBranchOfAPeerIsAConflict` and `TestPendingCheckpointOfARestartedPeerShowsItsBranch`. The finder's two cases are now refused on real processes.
