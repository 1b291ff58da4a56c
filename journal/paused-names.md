# Paused names

**Problem.** A client whose domain has moved or expired goes on ordering for years. `failed_validations` lets it fail 120 times a day, and each failure costs an order, a command on every shard and
often a validation slot for 17 s. Let's Encrypt reports that such clients made about half of its certificate requests
([2025](https://letsencrypt.org/2025/06/04/how-we-reduced-the-impact-of-zombie-clients)). Boulder pauses the pair of account and name, resets the count at a success, and puts a link in the error. Its page has a form that resumes the account's names.

The hard part is the success. It must end the count, but nearly every validation succeeds, and none of those may pay for it.

## Where the count is

None of the losing options was built.

| Option | Why not |
|---|---|
| A rate limit's counter, reset by each success | A counter is on every shard, so each success would need a command on each. Counters are also hashes in memory, which cannot be listed. |
| A record on the order's shard, changed by the validation's own command | It is atomic and has no bound, but each order needs a lookup for each name. The first name selects the shard, so a success in another order, or during an outage of that shard, would not end the count. |
| A record on the account's shard, and a flag in the account | Every large customer always has a failing name, so half of a storm would pay two calls. |
| The same with a bitmap of fixed size | 10,000 failing names fill it, with the same result. |
| The whole records in the account | Each daily failure rewrites all of them, and each lease decodes them. |
| **A record on the account's shard, and 4 bytes of its hash in the account** | Chosen. Frontends read the account anyway. The price is a bound of 10,000 names, or 40 KB; further names are not paused. |

An account without failing names pays one byte in its record and a comparison of a length. For the others, each name costs two SHA-256 and two binary searches.
`BenchmarkSelectStreaks` takes 3.3 to 3.7 ns for one such check without failing names, and 385 to 414 ns with 10,000 (three runs on a busy machine).
`TestSuccessOnAnyShardEndsAStreakAndOtherNamesCostNoCall` counts the calls. The hashes only say when to ask, so a resumption needs no wait for leases.

## What counts

| Question | Choice | Reason |
|---|---|---|
| Failures or days? | Days with a failure, 21 by default | With a count of failures, a person who debugs for an afternoon weighs as much as months of a daily job. With the time since the first failure, two failures three weeks apart suffice. A wrong clock or an unnoticed fault of the CA adds one day. |
| How long? | A week, then the account may try again | Certificates last a week, and a site that was repaired should return without a person who reads logs. It also bounds the harm of a wrong pause. An abandoned client then fails about once a week. |
| Order of the writes | A failure after it is stored; the deletion before a success is stored | Every crash errs toward no pause. |
| The link | A random token in the record | A MAC would need one more secret on every frontend, and an expiry. The token ends with the count. |
| `Retry-After` | At most an hour | I first sent the end of the pause. A test's retrying client then slept for it, as a daemon would after its subscriber has resumed. |
| Expired records | Two are checked at each new one | The keys start with the account, so no range deletion finds them. An abandoned account keeps its few, as it keeps its own record. |

CAA refusals do not count: they follow a successful validation, and the domain's owner intends them.
