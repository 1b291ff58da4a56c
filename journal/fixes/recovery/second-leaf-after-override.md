# An override gave an order a second leaf

A review of the recovery code (model-labelled) predicted it, and a simulated scenario showed it: two replicas finalize an order and lose their
disks, the operator overrides the wait, and the survivor still has the order as `ready`. A second finalization put a second leaf in the log. An
authorization whose deactivation was lost could be reused in the same way.

The shard cannot know what the lost commands did. Each order now records the last override before it. The leader turns the finalization of an
earlier order into a failure that names the loss, and no new order reuses an earlier authorization.

Failing the orders when the override entry is applied was rejected: a log of the first release may hold an override and then such a finalization, and
its replay would differ. The cost: an override fails all open orders of its shard, and each name needs a new validation.

An independent test (model-labelled) then made a shard forget its override by 33 full restarts, because only 32 histories are kept. Those with an override now go last.

Tests: `TestOverrideIsRememberedAfterManyHistories`, `TestOverrideGivesNoOrderASecondLeaf`, `TestOrderThatWouldReuseALoggedSequenceNumberNamesTheLoss`.
