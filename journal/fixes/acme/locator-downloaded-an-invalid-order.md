# A computed locator downloaded the entry of an invalid order

**Found by** an independent test of the downloads (model-labelled). Three orders became invalid because their entries were signed late. Their owner computed the locators, and got the revoked landmark-relative certificates.
Without a locator the response was 404.

**Cause.** The download read the issuance record, which does not show the order's outcome, and accepted any serial number at which the log has the same entry.

**Fix.** The frontend calls `GetValidIssuance`. The shard returns the record only if its span gives the position that serial number, and the order's finalization has not failed. That covers every way in which an order
with a logged entry becomes invalid, including `recover`, whose entries need not be revoked.

| Option | Result |
|---|---|
| Authenticate the locator | No read at all, but frontends share no secret, and a load balancer sends the download to any of them. |
| Ask the reader whether the entry is revoked | It misses the unrevoked entries, and a valid order's certificate must stay available after its revocation. |
| Mark the issuance record of a rejected entry | It misses the records of earlier releases, and a second copy of the entry in the log. |
| Read the order, as without a locator | 72, 66 and 87 µs on the shard |
| **Read the span, the record and the finalization** | 24, 19 and 22 µs, against 30, 33 and 30 before. |

The times are CPU time for random reads after `BenchmarkStorm` with 500,000 sites, alternating, on a busy machine. I expected the two further reads to cost about 20 µs. They cost less than the snapshot and the view
that the earlier call opened, and that this one does not need.

**Test.** `TestValidIssuanceNeedsAValidOrderWithItsSerial`, `TestComputedLocatorDownloadsNoEntryOfAnInvalidOrder`.
