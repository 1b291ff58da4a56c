# Renewals while the certificate's shard is down

**Problem.** With one of four shards dead, a quarter of the renewal storm got 503 although the accounts were reachable: 12,217 of 49,448 orders in `shard-outage`. Only that shard knows who owns the
replaced certificate, and whether another order has claimed it. At first the scenario was changed to omit those orders, which hid the miss.

A claim is a register with one linearizable home. While that home is unreachable, no design can both accept a replacement and know that it is the only one. So the register must move, or the check must yield.

| Option, on paper | Result |
|---|---|
| Keep the owner and the claim on the account's shard, which every order needs anyway | Keeps the 409. Each renewal needs a further Raft command on another shard, and a provider's all land on one. Commands are what limits a shard. |
| The same on two shards, with either sufficient | Two commands, and the copies can disagree. |
| Respond 409 `alreadyReplaced`, after which lego and acmez order again without `replaces` | A false statement. |
| Accept the order, and drop `replaces` from it | RFC 9773, Section 5: an accepted order MUST reflect it. |
| **Accept the order with the check of its identifiers alone** | Chosen. That section makes the checks a SHOULD, and a lost record was already treated in this way. |

Such an order has no exemption and no claim, so its client gains nothing over an order without `replaces`. The cost is that, during the outage, a second replacement or another account's
is accepted instead of rejected, and that it causes no 409 afterwards.

One path could still have given it an exemption: a finalization that meets a rate limit reads the replaced certificate again. After the shard's return, any number of these orders would have passed a limit
on one certificate. That path now claims the certificate first.

**Tests.** `TestCertificateOfADeadShardCanBeRenewed`, `TestOnlyOneRenewalFromAnOutagePassesALimitAfterIt`, and `shard-outage` with its original criterion.
