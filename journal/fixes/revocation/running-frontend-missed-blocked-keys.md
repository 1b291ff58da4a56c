# A running frontend missed the keys that were blocked after a restore

**Found by** independent tests of the runbook and of recorded histories (model-labelled). The sequencer and the readers had lost events. A key that was blocked afterwards
could order, revoke and change its account's key until the frontend restarted.

**Cause.** The restored sequencer reuses event positions, and the frontend asked only for the keys beyond its position in the lost history.

**Fix.** Each copy starts at the last copied key. If the reader lacks that key, the frontend reads the list from its start. It also does so once its copy is 20 s old, because a frontend
that was cut off during the restore may find the same key again. The long poll cannot make that comparison, so it confirms nothing. Sending the hash in the request would have changed a message.

**Rejected.** `MinEvent` at the cursor, so that a reader that only lags causes no second copy: after a restore, every call would fail until the new history had that length.

**Cost.** One more small call for each long poll. The whole list, at 32 bytes a key, is copied again after an outage of 20 s and after a change to a reader that lacks the last key.
In an independent test (model-labelled) with 12,000 keys at 256 kbit/s, an order during such a change took 16 s instead of 4.4 s.

**Limit.** A frontend that gets no reply between the loss and a repeated block of its last key, all within 20 s, can still take the new history for its own (`TestKnownIssueUnnoticedRestoreHidesABlockedKey`).

**Tests.** `TestKeyThatIsBlockedAtAReusedPositionIsRejected`, `TestOutdatedListOfBlockedKeysIsReadFromItsStart`.
