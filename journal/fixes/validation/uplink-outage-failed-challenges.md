# An outage behind the first router failed challenges

**Found by** an independent test of the public interfaces (model-labelled), by reading. With a router in a network namespace and Unbound beside the frontend, outages of 8 and 15 s each made 3 of 30 correct orders invalid.

**Cause.** Only the machine's own route and carrier could excuse a timeout.

**Fix.** The resolver's probe for a random top-level name already tells whether the internet is reachable. A connection that lasts over a second, times out or gets "unreachable" now starts it too. The failure is
the CA's own if every resolver has failed two consecutive probes meanwhile. A resolver counts only after one successful probe, which the DNSSEC check starts. Otherwise one that refuses such names would keep every silent site's challenge open.
The same run then failed no order, and a silent site still failed after 10 s.

**Mistake.** At first one failed probe sufficed, and also excused failed lookups. An independent test (model-labelled) made 3 of the 13 root name servers silent, and 8 of 9 broken sites then stayed `processing`.

**Cost.** Two probes a second for each resolver while any connection is slow, and up to 10 while connections fail. A failure waits for up to two probes of at most 2 s. While the resolvers are overloaded, a silent site's challenge stays open.

**What remains.** An outage that spares the path to the root name servers, or any on an isolated network, gives the frontend the same packets as a failure of the site's own router
(`TestKnownIssuePartialNetworkOutageFailsAChallenge`). A perspective that reaches the site proves nothing either, because the site may block the frontend.

**Tests.** `TestOutageBeyondTheFirstHopIsALocalFailure`, `TestResolverThatNeverRecursedIndicatesNoOutage`, `TestSingleFailedProbesAreNoLossOfTheUplink`.

**Later.** [Retries](../../validation-retries.md) replaced these rules and their tests, and closed what is open here.
