# A node asks the cluster before it relies on what its cluster file lacks

**Problem.** A node that is down while a shard is added or a CA is activated returns with its earlier cluster file, and is ready. It then denied orders, confirmed a
key compromise that one CA never learned, or led a shard that could not issue ([the bugs](fixes/operation/outdated-cluster-file.md)). During a rolling reload most nodes have an earlier
file too, and must keep serving.

| Option | Why it lost |
|---|---|
| A version in the cluster file; a node below its peers' is not ready | The first reload takes all other nodes out of the load balancer. |
| The same with a grace period | The answers within that period are still wrong. |
| Nodes fetch the newer file from a peer | One compromised node could change the others' policy, and the change needs a new trust file too. |
| The active CAs in the sequencer's replicated state | It is a new command, covers one of three roles, and is empty if the whole group was down during the change. |
| 503 for every unknown shard or issuer | A mistyped URL, or another CA's certificate, would be retried for ever. |
| Only background polling | A node that resumes after a pause answers before its next poll. |

**Decision.** Three facts only grow: the number of shards with orders, the activated CAs and the retired CAs. Before an answer that follows from their absence, a node asks the replicas of
the first shard and of the sequencers, and compares the reply with the settings that it has used. Concurrent requests share a query, so a node has at most one in flight for them.
A poll every 2 s drives the status and the eligibility to lead, on which no answer depends.

- `set-shares` needs a majority of the first shard, and checks that every reachable replica has loaded the CA. So any majority of that shard knows a CA with a share.
- A frontend can send orders to a shard before any replica has reloaded, so each query carries the caller's number of order shards, and the replicas keep the highest.
- Counting standby shards too was the first draft. It would have failed orders lists and renewals at a limit on every frontend that had yet to reload.
- Without a majority of the first shard, one of a sequencer is enough after up to 1 s. Otherwise no key compromise could be confirmed while that shard is down.
- A frontend [calls a silent replica through other frontends](fixes/operation/topology-query-not-relayed.md).

**Cost.** One round trip for each newly blocked key, a rejection at a rate limit, the last page of an orders list, and a 404 for an unknown shard or issuer. None for an order that succeeds.
Each frontend and replica makes 6 small calls every 2 s, and 3 more for each further active CA.
