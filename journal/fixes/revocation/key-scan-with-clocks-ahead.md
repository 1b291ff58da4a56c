# The search for a compromised key trusted the clock

**Found by** an independent review of [the guard against clock steps](clocks-ahead-deleted-revocations.md) (model-labelled), from the code.

**Symptom.** A key was reported as compromised while all clocks were 10 days ahead. After their correction, its other certificates were valid and stayed unrevoked.

**Cause.** The search started at the last landmark that had expired by the leader's clock, and a finished search is not repeated.

**Fix.** It starts at the log's expired size, which follows a step of the clocks only after a day's landmarks.

**Cost.** It reads about 9 days of entries instead of 7, and also revokes the expired certificates among them.

**Test.** `TestKeyCompromiseWhileClocksAreAheadRevokesEarlierCertificates`.

That test failed once under load. It waited for a status that is updated once per tick, and so could precede the scan: with a delay of 0.3 s in the scan it failed in
3 of 3 runs. It now waits for the scan's result while the clocks are still ahead.
