# A revocation that returned after a recovery lost its reason

**Found by** an independent test of the revocation fixes (model-labelled). `recover --without` lost a published revocation, the operator revoked a range around the certificate, and then the omitted reader returned the revocation.
Its reason changed from `privilegeWithdrawn` to none. The certificate stayed revoked throughout.

**Cause.** A repeated event gets a new position and the current time. The date has always changed that way. [The fix for a range's members](range-member-changed-its-reason.md) added the reason, since it takes the range for the earlier revocation.

**Fix.** A repeated event has the trailing field `OriginalTime`, and precedes every revocation with a later time. Positions decide between all others, and within one second. The sequencer stores a returned revocation
even if the certificate is revoked, provided that it is the earlier one. That covers all kinds: before, a returned single revocation or set was dropped after a newer one, and a returned range never removed a reason.

| Option | Result |
|---|---|
| Exempt repeated events from the comparison with ranges | A revocation that followed a range in the lost history would get a reason that it never had. |
| Keep the lost position | A group on old disks can use that position again before it halts, so the position does not tell which came first. |
| Keep the lost time in `RevokedAt` | CRLs drop a range's entries by that time, and the surviving history may have issued within the range later. |
| **Keep the lost time beside `RevokedAt`** | Chosen. The field also marks the event, so a step of the clock cannot reorder events that were never lost. |

Stored commands must replay as before, so the leader sets a flag in new ones. A trap: deferred events are repeated in the order of their hashes, which the new field would have changed on a replica that replays
across the upgrade. The hash therefore omits the field while it is 0.

**Cost.** One byte for each event. If the clocks were wrong when one of two revocations of a certificate was committed, and one of them was lost, the one with the earlier date counts as the first.

**Test.** `TestReturnedRevocationsKeepTheirTimesAndReasons` has all 512 sequences of three revocations, each lost or not; half of them failed before. `TestDeferredEventsOfAnEarlierReleaseKeepTheirOrderAndGetNewTimes`.
