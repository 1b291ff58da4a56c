# A frontend that was cut off did not relay its topology query

**Found by** an independent test of the fix for [outdated cluster files](../../outdated-cluster-files.md) (model-labelled), which had caused it. A frontend that reached neither the first shard nor the
sequencer issued through another frontend, but responded with 503 to a list of orders, an order beyond a rate limit, a revocation by another account and a request about a foreign CA.

**Cause.** The query called the replicas only directly.

**Fix.** If a direct call fails or takes 200 ms, a frontend also sends it through up to three other frontends, among them the last one that worked. The relay forwards the request to the named
replica and caches nothing. The caller counts each replica once, against its own cluster file. So the reply is as fresh as a direct one, and the replicas still learn the caller's number of shards.

| Option | Why it lost |
|---|---|
| The relay of package `routing` | It delivers to any one member of a group, and the query needs a majority. |
| Another frontend makes the whole query | Its cluster file would define the majority, and two frontends could wait for each other's queries. |
| Relay only after the whole query has failed | It adds 1 s, and a frontend that is cut off only from the first shard would accept the sequencer's weaker reply. |

**Test.** `TestCutOffFrontendQueriesTheTopologyThroughAnother`.

**Cost.** 200 ms more for such a query if packets are dropped. While a replica is down or slow, each poll of a frontend makes up to three more calls for it. None for an order that succeeds.
