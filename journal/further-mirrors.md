# Mirrors outside the quorum

Chrome's policy requires uploads to all of its active mirrors within 72 hours of a change, and the cosignature of one usable, independent mirror in each standalone
certificate. Every mirror voted, and a change needed the offline root key, a restart of the sequencer and 37 days of overlap.

| Option | Result |
|---|---|
| Import the list into `[[mirrors]]` | The quorum must be a majority of them, so each new candidate would change `trust.json`. |
| Append the listed mirrors to the leader's list, marked as not counting (ea7c5f9) | About 15 slices of the leader are parallel to that list, so each reload began a new leadership. A listed mirror's claim could halt the CA, and the cosignature of a usable mirror outside the five made certificates 2,420 bytes larger. |
| **Uploaders of their own, which share nothing with rounds** | Chosen. They take the last signed checkpoint once a second, and ask for no subtree signature. A reload replaces only them. |

The usable mirror must be one of the five. The rule applies to certification only: the check for a rollback and the seal records count any 3, so an outage of the
usable mirrors stops issuance, but no CRL. If none of the five is usable, the choice was between refusing the list, stopping, and a warning. A refused list would freeze
the further mirrors and `safe_to_prune_before`, and a stop helps no relying party, so it warns. A required mirror that retires between two reloads is no longer required.

A further mirror that is ahead of the CA may be evidence of a rollback. It only causes a warning, because otherwise any of up to 1,024 operators could stop the CA with one false number.

## Trial

200 pooled orders/s for 10 s, alternately with 5 mirrors and with 11, switched by a reload, on 3 cores of a busy machine. The six further ones were Sunlight 7622dc0,
Tessera 02a1e340, two that never respond and two that refuse connections. Every order was issued, and Sunlight and Tessera ended at the CA's size, 14,646.

| Mirrors | p50, s | p99, s |
|---|---|---|
| 5 | 0.455, 0.464, 0.464 | 0.66, 0.82, 0.71 |
| 11 | 0.468, 0.459, 0.478 | 0.99, 0.69, 0.76 |

The two real mirrors shared those cores. The worst p99 is that of the run in which they received the log from its start. The published schema of the list was not
available: `submission_prefix` and `operator_history` follow a stored copy from July 2026.
