# A forged list of landmarks

An independent test of the clients (model-labelled) found it. One altered `/landmarks` response with the number 1,000,002 made every later refresh fail,
and made servers send a form that the client could not verify.

**Cause.** The list is unsigned, but a later list had to extend it. A first fix let a larger checkpoint replace it, which left an idle log
blocked, and still accepted the number.

A second fix bounded the number by the size, and let a later revocation list replace the stored landmarks. A plausible forgery still failed
handshakes until the next refresh, and `mtca build-landmark` trusted it too.

**Fix.** The header of the signed revocation list holds the landmarks of all logs, and the sequencer signs a list after each landmark. Snapshots and
`build-landmark` use only those. `/landmarks` stays as mtc-tlog specifies it. A checkpoint must belong to the log whose landmarks it is used with:
before, one of log 1 was accepted at the URL of log 2. The unsigned landmarks of a version 1 snapshot no longer extend the list.

**Rejected.** A hash of `/landmarks` in the header: the two documents have different cache lifetimes and start at different landmarks, so honest
ones would often mismatch. A signature for each landmark: 2.4 KB each, and none for those of earlier versions.

**Cost.** With hourly landmarks the header grows by 2.8 KB, and a refresh no longer requests `/landmarks` of any log. Each landmark takes one more
Raft command and signature. A reader that has a landmark before its list holds requests for the list, for at most 5 s per list. During a mass
revocation a landmark reaches snapshots only after the pause between lists; until then those clients get the standalone form.

**Tests.** `TestForgedLandmarkDocumentHasNoEffect`, `TestLandmarksAreNotAppliedToTheCheckpointOfAnotherLog`,
`TestUnsignedLandmarksOfAVersion1SnapshotAreNotKept`, `TestRevocationListHasEveryLandmarkThatItsReaderPublishes`,
`TestRequestsWaitOnceForTheListOfAPublishedLandmark`, `TestMalformedLandmarksAreRejected`, `TestForgedLandmarksDoNotBlockTheRevocationsOfAnIdleLog`.
The case "landmark allocated again" of `TestSnapshotRejectsWhatItCannotProve` signs the other landmark under the same list number, and still expects `ErrFork`.
