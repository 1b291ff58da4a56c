# The leads on mirrors and operation

The independent tests of the third release (model-labelled) ended with leads: suspicions from reading, or things seen once. This is the outcome of those on mirrors, administration, incidents, orders and recorded histories.
"Read" means that today's code was read for it, and that nothing was run.

| Lead | Outcome |
|---|---|
| An uncosigned branch is offloaded over a true object | [Fixed](fixes/storage/fork-replaced-an-object.md) |
| The bucket's record of pruning never decreases | [Fixed](fixes/storage/repair-deleted-retained-entries.md) |
| `safe_to_prune_before: null` skips a CA | Read: it now counts as absent. A hexadecimal or fractional value is still rejected, with its name. |
| An unlisted CA counts its own mirrors as independent, silently | Read: it now warns. |
| A mirror over its disk share does not report that it has stopped | Read: it now does. |
| Public subtree signatures delay rounds | [Fixed](fixes/mirrors/public-requests-queued-at-the-key.md) for the key; a delay, and no wrong answer |
| An emptied reader's events wait for a bucket that is down; an idle CA keeps a mirror ready | Not examined here; both are delays. |
| A revocation after a 503 has no audit record; a stalled process sends none | Fixed in 4f4d4a8b |
| The record of `block` has the name as typed | [Fixed](fixes/operation/audit-times-and-links.md), and seen on real processes |
| The record of a large `block` lacks keys | [Fixed](fixes/operation/large-block-lost-its-keys.md) |
| `set-limit` accepts any subject | [Fixed](fixes/operation/set-limit-accepted-any-name.md) |
| `revoke-range` lets orders become valid with a revoked certificate | [Fixed](fixes/revocation/range-delivered-revoked-certificate.md) |
| A returning reader exceeds the size of a command | Fixed in 465b2272 |
| `revokeCert` of a range's member gets 200 | Reproduced, and kept: the certificate is revoked, and its [CRL entry does not change](fixes/revocation/range-member-changed-its-reason.md). |
| `revoke-range` waits for an earlier, longer window; `--serials-file` counts revoked certificates | Not run. Both only delay a revocation or repeat it. |
| An incident moves an overdue certificate's window | Read: a window ends at five sixths of the lifetime at the latest, and is ignored if it starts later. |
| `ListOrigins` does not compare the record with the entry | Read: they differ only if one serial number had two entries, which needs the [known fork](../docs/known-issues.md). |
| The scrub is slower than the log | Fixed in e2cd9eee |
| A delayed connection extends an account's lease | [Fixed](fixes/acme/connection-wait-extended-a-lease.md) |
| A partial reload makes an order invalid | [Fixed](fixes/acme/partial-reload-invalidated-an-order.md) |
| A second job releases the first one's charge | [Fixed](fixes/acme/rejected-finalizations-used-an-allowance.md) |
| A step of all clocks resets the limits | [Fixed](fixes/acme/clock-step-reset-the-limits.md) |
| A shard becomes a standby again | [Fixed](fixes/operation/shard-returned-to-standby.md) |
| A wrong TXT record fails only after its TTL | By design, for a TTL below 10 s; the manual says so. |
| A CA with its own WAL archive cannot retire; `next-log` delays a change of the CAs | Fixed: [one](fixes/operation/wal-archive-prevented-a-retirement.md), [the other](fixes/operation/log-number-delayed-a-key-change.md) |
| A new replica drops the earlier mirror policy | [Fixed](fixes/operation/new-replica-dropped-old-mirror-policy.md) |
| `check-storage` writes; the metric of a failing mirror ignores probes | Fixed: [one](fixes/storage/check-storage-wrote-and-misjudged.md), [the other](fixes/operation/mirror-metric-ignored-probes.md) |
| An override on a follower uses up a log number | `recover` now [refuses a group that serves](fixes/recovery/recover-overrode-a-healthy-group.md). |
| A reserve's key file remains after its activation | Read: it does, and the manual now says so. |
| `--without` expects `reader-2` for a further CA; `describe` fails for an imported key; the default archive can take a default port; `revoke` counts 0 while another CA is down | Not examined here; each ends with an error. |
