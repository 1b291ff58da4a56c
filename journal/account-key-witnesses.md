# A finalization does not need the shard of its key

## Problem

A finalization [reads the key index](fixes/acme/account-key-certified.md) to prove that no account has the CSR's key. That index had one copy, so while one of N shards was down,
1 in N finalizations on all other shards got 503.

## Options

Every set of shards that a registration writes must share a shard with every set that a finalization reads.

| Option | Outcome |
|---|---|
| Skip the check while the shard is down | It certifies account keys, against RFC 8555, Section 11.1. |
| Write to all shards, read any | Every registration would wait for a dead shard. |
| Majorities of three shards for both | Each finalization makes two reads instead of one, and finalizations outnumber registrations. |
| **Write to the key's shard and one of the next two. Read the key's shard, or else both others** | Chosen. A healthy finalization costs what it did, and a registration one more command. |

With 2 shards, a registration that survives the loss of one writes only to the other, which a finalization that survives the loss of that one cannot read. So one of them
must wait, and no design avoids that. Finalizations do, as before: a client can pass with another key, while the alternative stops all registrations.

A witness stores only a mark, before the claim. It proves absence and nothing else, so it needs no agreement with the claim, and no deletion. A marked key gets 503 until
its shard returns, and would then almost always get `badCSR`. The witnesses are asked after 500 ms without a response, so a change of leader delays no finalization further.

## Existing keys

A witness has a cursor for each of its two shards, and proves nothing until that is complete. Frontends copy pages of 2,048 keys, since shards do not call each other. A page
advances the cursor only from its own start, so several frontends cannot leave a gap. A new cluster takes the same path with empty pages. Both witnesses get the old keys,
although one would do after the upgrade: a witness that has lost data must recover the marks that only it had, and it cannot know which those were. Its override
deletes its cursors, and frontends look at them every 30 s.

## Result

`mtca-sim chaos --scenario shard-outage --rate 150` on 3 cores, one run each, before and after this and the [counters in the shards](rate-limits-in-shards.md). Of the orders whose
account was reachable, 76.8% finished within 10 s before, and 99.5% after. With `--short`, whose outage of 8 s is mostly the 5 s until a shard counts as down, it was 96.4% before, and 97.7 and 98.3% in two runs after.
At 60% of the capacity it rose from 77.5% to 99.4%.
