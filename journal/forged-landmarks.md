# A forged list of landmarks

An independent test of the clients (model-labelled) found it. One altered `/landmarks` response with the number 1,000,002 made every later refresh fail,
and made servers send a form that the client could not verify.

**Cause.** The list is unsigned, but a later list had to extend it. A first fix let a larger checkpoint replace it, which left an idle log
blocked, and still accepted the number.

**Fix.** A landmark's number cannot exceed its size. A later signed revocation list also lets the server's landmarks replace the stored ones,
so a forged list never withholds a revocation. Signing the landmarks would need a format beyond mtc-tlog. A plausible forgery can therefore still
fail handshakes until the next refresh.

**Tests.** `TestMalformedLandmarksAreRejected`, `TestForgedLandmarksDoNotBlockTheRevocationsOfAnIdleLog`. The case "landmark allocated again" of
`TestSnapshotRejectsWhatItCannotProve` now keeps the revocation list unchanged, and still expects `ErrFork`.
