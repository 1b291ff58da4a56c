# A revocation that returned after a recovery lost its reason

**Found by** an independent test of the revocation fixes (model-labelled). `recover --without` lost a published revocation, the operator revoked a range around the certificate, and then the omitted reader returned the revocation.
Its reason changed from `privilegeWithdrawn` to none. The certificate stayed revoked throughout.

**Cause.** A repeated event gets a new position and the current time. The date has always changed that way. [The fix for a range's members](range-member-changed-its-reason.md) added the reason, since it takes the range for the earlier revocation.

**Open.** That fix stays, because the bug before it took only plain use. These options were considered, and none was built:

| Option | Objection |
|---|---|
| Exempt repeated events | A revocation that followed a range in the lost history would get a reason that it never had. |
| Keep the times of all repeated events, and compare them too | CRLs drop a range's entries by its time, and the surviving history may have issued within the range later. |
| Keep only the times of single revocations and sets | As the first, if the range was lost too. It also needs a flag, so that stored commands replay as before. |

**Test.** `TestKnownIssueReturnedRevocationLosesItsReasonInALaterRange`.
