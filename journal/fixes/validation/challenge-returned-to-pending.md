# A challenge returned from `processing` to `pending`

**Found by** independent tests of ACME and of recorded client histories (model-labelled). A request for a second challenge at another frontend
displaced the one in progress and failed the order, and a failed challenge was tried again.

**Cause.** A frontend started a validation from its cached copy of the order, and the shard accepted a result of any type.

**Fix.** The frontend reads the authorization first, which costs one read per challenge. The shard's leader proposes no result of another type than the
started one, stored or still in flight. A rule in the state machine would make replicas of two versions diverge during an upgrade.

**Tests.** `TestFailedChallengeIsNotTriedAgainAtAnotherFrontend`, `TestStartedChallengeAcceptsNoResultOfAnotherType`.
