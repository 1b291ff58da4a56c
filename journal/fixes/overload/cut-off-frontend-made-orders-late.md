# A frontend that was cut off made 5% of the orders late

**Found by** the scenario `cut-off-frontends` at 60% of the capacity: 94.7, 94.2 and 95.4% of the orders within 10 s.

**Cause.** The timeline showed two.

1. Only calls to shards were relayed. A frontend without readers delivered no certificate. It stopped being ready after 20 s, which helps no open connection.
2. A call chose its route once. Those from the second before a relay was found repeated their attempts on the broken link for 5.5 s, or 10 s for the result of
   a validation, although new calls already succeeded.

**Fix.** The readers have a route like a shard, and a relay takes over a call between two attempts. Sending a second copy through the relay was rejected: the first would go on
trying, and could be applied after the client's next request.

I also removed the rule that makes such a frontend not ready, and by mistake did so in c547de0, whose message does not say it. An independent test of the changes (model-labelled)
showed that an upgrade needs the rule, because a frontend of 58bd425 does not relay. It is back. That test also lost the relay while the sequencers were down, because
my first probe needed a current list of blocked keys. Another such test found that the second probe kept a frontend with a stale reader, so it now makes both
(`TestCurrentReaderBehindARelayIsPreferredToAStaleOne`).

The scenario then gave 100%, with a slowest order of 4.3 s.

**Cost.** Eight more small calls a second from each frontend to a reader. No message changed: the readers are the shard index 65,535.

**What remains.** Calls to the sequencer are not relayed, so a frontend that is cut off from it answers 503 to revocations, key changes and deactivations (`TestKnownIssueCallsToTheSequencerAreNotRelayed`).
That is no wrong answer, but not every frontend then serves every URL. A fix was not built, because the relay's message would need another reserved index.

**Tests.** `TestRequestsFromBeforeTheRelayWasFoundUseIt`, `TestFrontendWithoutReadersDeliversThroughAnother`, `TestFrontendWithoutReadersOrARelayYieldsToAnother`.
