# A restart of the resolver was blamed on a slow domain

**Found by** an independent test of the core (model-labelled). A name server answered after 5 s, and Unbound was down from 4 to 5 s into the lookup. A correct challenge and an order became invalid.

**Cause.** The restart lost the first queries, and the one at 7.5 s was too late. Probes started only with a retransmission, so none saw the outage.

**Fix.** A late lookup starts a probe every 100 ms, which was already the limit. The node's check of every second was not used, because most restarts are shorter.

**Cost.** One silent domain causes 95 probes instead of 5. The rate of a busy frontend does not change.

**What remains.** A restart or reload that drops no probe looks exactly like a silent domain (`TestKnownIssueRestartBetweenTwoProbesFailsASlowDomain`). Only a wait beyond the 10 s of a lookup could tell them apart.

**Test.** `TestRestartBetweenTwoRetransmissionsIsALocalFailure`.
