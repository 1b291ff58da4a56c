# A restart of the resolver was blamed on a slow domain

**Found by** an independent test of the core (model-labelled). A name server answered after 5 s, and Unbound was down from 4 to 5 s into the lookup. A correct challenge and an order became invalid.

**Cause.** The restart lost the first queries, and the one at 7.5 s was too late. Probes started only with a retransmission, so none saw the outage.

**Fix.** A late lookup tests every 100 ms whether the resolver responds at all. The node's check of every second was not used, because most restarts are shorter.

**Mistake.** I first used the recursion probe. An independent test (model-labelled) showed that with some silent root name servers one of those 95 usually fails, so broken domains got no final answer.

**Cost.** Up to 20 queries a second to each resolver, which it answers from its cache.

**What remains.** A restart or reload that drops no probe looks exactly like a silent domain (`TestKnownIssueRestartBetweenTwoProbesFailsASlowDomain`). Only a wait beyond the 10 s of a lookup could tell them apart.
One failed recursion probe still excuses a failed lookup, because [an overloaded resolver](resolver-overload.md) drops only some queries. With 6 silent root name servers, 2 to 6 of 6 broken domains stayed open
for 70 s, and 4 to 6 before this fix (`TestKnownIssueUnreachableRootServersKeepABrokenDomainOpen`). No other rule was tried.

**Tests.** `TestRestartBetweenTwoRetransmissionsIsALocalFailure`, `TestSilentDomainCausesFewRecursionProbes`.

**Later.** [Retries](../../validation-retries.md) replaced these rules and their tests, and closed what is open here.
