# Renewals while the certificate's shard is down

**Problem.** With one of four shards dead, a quarter of the renewal storm gets 503 although the accounts are reachable: 12,217 of 49,448 orders in one run of `shard-outage`, beside 99.99% of the others on time.
At first the scenario was changed to omit those orders, which hid the miss. It has its original criterion again, and prints both figures.

The documents promise 409 `alreadyReplaced` while another order replaces the certificate, and 403 for another account's. Take two runs that differ only in whether the shard committed such a claim just before
it died. The rest of the cluster receives the same messages in both, but one needs 201 and the other 409. So no design gives the promised response while the claim's home is down. It can only choose that home, or relax the promise.

| Option | Result |
|---|---|
| Keep the owner and the claim on the account's shard, which every order needs anyway | On paper. It adds no further dependency, but each renewal needs one more Raft command, on another shard, and a provider's all land on one. Commands are what limits a shard in a storm. |
| The same on two shards, with either sufficient | On paper. The copies can disagree. |
| Respond 409, after which lego and acmez order again without `replaces` | A false statement. |
| Accept the order, and drop `replaces` from it | RFC 9773, Section 5: an accepted order MUST reflect it. |
| Accept the order with the check of its identifiers alone, and without a claim or an exemption | Built, and kept in `experiments/uncheckedreplacement` as a patch for commit a5a88d78. Its two tests passed; the scenario was not run on it. |
| **503 until the shard returns** | Chosen. A failure may cost time, but not a right answer. |

The built variant conforms to RFC 9773, where those checks are a SHOULD, and gives a client nothing that an order without `replaces` lacks. But a dead shard would change the response to a second or foreign replacement
to 201, and that order would cause no 409 later. An independent review (model-labelled) counted that as a weakened promise, and it was taken back. It also had a trap: a finalization that meets a rate limit reads the
certificate again, so after the shard's return any number of such orders would have passed a limit on one certificate, unless that path claims it.

The cost of the choice is small in practice: a renewal has days of validity left, and the outage of a whole group lasts minutes.
