# An unreachable shard stopped orders that did not need it

**Found by** earlier fault tests (model-labelled). With one of two shards stopped, 75% of new orders failed, each after 5.5 s, and under load nearly all. A frontend
that was cut off from one shard stayed ready, and 31% of orders missed 10 s.

**Cause.** An order's shard was fixed by its hash, and a frontend kept no state about a shard's failures.

**Fix.** Each frontend probes every shard four times a second. After a failed probe it looks for another frontend that reaches the shard, and relays its calls
through that one. If there is none for 5 s, new orders go to the other shards, and other calls get 1 s. A shorter delay would turn each election into lost
authorizations and renewals. The status warns of both cases, and a frontend that reaches no shard and no other frontend is not ready.

**Cost.** An order that avoids its shard neither reuses that shard's authorizations nor offers its own to later orders.
A recorded history with 39 faults had 17 such extra validations among 1,314 reusable authorizations.

The first release promised that reuse without exception, and kept the promise by refusing the order. No design gives both. An authorization is stored on one shard, and only that shard
knows whether it has been deactivated since, through a frontend that still reaches it. After the outage, a third order cannot join the first two either: with the names {a, b} on one shard and {a, c}
on the other, no shard has all of {a, b, c}, and a finalization checks its authorizations in the command that commits it. Another validation is the smaller harm than a refused order, so
the diversion stays (`TestKnownIssueDivertedOrderReusesNoAuthorization`).

**Attempt.** I built the 503 again. The frontend cannot tell which orders have an authorization on the silent shard, so it must refuse all of that shard's, and
`TestShardThatIsDownStopsOnlyTheRequestsThatNeedIt` and `TestNewOrdersAvoidOrRelayAroundAnUnreachableShard` failed. That is the bug of this entry, so it was not kept.

**What remains.** Accounts on the stopped shard cannot order. And since [a finalization reads the key's shard](fixes/acme/account-key-certified.md), half of the remaining
finalizations get 503 if one of two shards is down, until the client tries another key. With clients that keep their key, the share of orders that complete is
thus no higher than before. Only a second copy of the key index could change that, and every registration would have to wait for it.

[The sequencer's copy of the accounts](fixes/recovery/shard-rollback-lost-accounts.md) cannot serve. A shard that is cut off from the sequencer and from one frontend still registers keys through another, and
looks dead to the first two, which would then certify such a key. Either registrations go on without the sequencer, or finalizations without the key's shard. The copy also lacks the keys from
before an upgrade and those that a restore of the sequencer has lost, so it would need a proof of completeness too.

**Tests.** `TestShardThatIsDownStopsOnlyTheRequestsThatNeedIt`, `TestNewOrdersAvoidOrRelayAroundAnUnreachableShard`,
`TestRequestsWaitForAChangeOfLeaderButNotForAShardThatIsDown`, `TestFrontendThatIsCutOffRelaysThroughAnother`.
