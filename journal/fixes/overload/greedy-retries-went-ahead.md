# Greedy clients went ahead as retries

**Found by** the scenario `greedy-all`: 91.7% of the ordinary orders within 10 s. For the first 10 s the gate admitted 80 to 300 first attempts a second, and
500 to 1,000 retries. The subscribers that share one HTTP/2 connection probably bore the rest: a fifth of the orders timed out for another 20 s.

**Cause.** A client that polls in a loop repeats one request, so each counts as a retry. Every such network could spend its whole allowance, 2,000 requests, ahead of
first attempts, and while any retry waits, handshakes and input get 16 times their turns too.

**Fix.** A network that obtains no certificates has its retries go ahead only while fewer than 16 of its requests wait. Counting only its first attempts was not
enough, because such a client has none.

**Cost.** A new provider that meets a backlog with many orders has no priority until it has obtained a certificate.

**Test.** `TestFewRetriesOfANetworkWithoutCertificatesGoAhead`.

## What remains
Two later runs of `greedy-basic` gave 97.9 and 98.9%, and further runs did not repeat that, so their cause is inferred. The speed of that machine varies by a factor of 1.5 or more. Every
greedy address keeps a share of the turns, and the fifth of the ordinary orders that comes from one address waits beside them. In virtual time, 24 such addresses on a
machine that is 1.5 times slower leave 94.6% (`TestKnownIssueManyGreedyClientsDisplaceOrdersOnASlowerMachine`). A larger weight for issuing networks would only move that threshold, and was not tried.
