# A large reply suspended the timeouts of a frontend's requests

**Found by** an independent test (model-labelled). While the replies of a shard's leader were limited to 100 kbit/s, requests for orders of 100 names got their responses after 8 to 18 s, instead of at most 6.

**Cause.** [The timeouts of a session do not run](../replication/slow-transfers.md) while a frame of over 16 KiB arrives, so that copies of the log finish on a slow link. That applied to every call of the session, and a frontend's
requests have no other timeout.

**Fix.** A frontend's timeouts always run, except those of eight methods with large replies, which serve operators or work in the background. Other roles are unchanged.

**Considered.** A timer in each request, which would cost an allocation for each call, and leave the call pending. Strict timeouts for all of a frontend's calls, with which it could never load many rules or blocked keys over a slow link.

**Result.** In two pairs of runs side by side, the longest request took 5.6 and 5.6 s instead of 7.6 and 8.6. Of 315 orders, 169 and 185 took at most 10 s, against 172 and 175.

**Cost.** Rules that another frontend relays have a strict timeout. A request that must first load new rules still waits for their transfer.

**Test.** `TestEnforcedTimeoutRunsDuringATransfer`.
