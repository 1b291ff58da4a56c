# `check-storage` wrote a file, and misjudged two directories

**Found by** an independent test of the operator's tools (model-labelled).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| It rewrote an `owner.json` with a flipped bit, and exited with 0. | The offline lock shared the repair of a starting node. | It reports the stamp as corrupt. | `TestOfflineLockReportsAFlippedBitAndWritesNothing` |
| An intact replica on a read-only mount was "damaged". | Pebble opens its lock file for writing even when it only reads. | The check omits that lock, because it holds that of the data directory. | `TestCheckWritesNothing` |
| A WAL archive without any snapshot passed. | It verified only the objects that exist. | It reports a group without manifests or without blobs. | `TestCheckStorageFindsAnArchiveWithoutASnapshot` |

A `wal-archive` node has no key, so the check still cannot tell that one of several objects is missing. The group's leader finds that.
