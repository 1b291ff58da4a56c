# Uploads to Tessera, and reads from Sunlight

A model-labelled review ran the real programs as mirrors, and found two faults. The numbers below are from Sunlight 7622dc0 (built with torchwood v0.11.0 instead of the
commit that it pins) and Tessera 02a1e340, on 3 cores together with the CA.

## Tessera never caught up
The uploader sends at most 1,024 packages in a request, and expects 202. Tessera takes the end of such a body for an error, answers 500, and keeps its next entry. So a
mirror that was 262,144 entries behind, which is 5 s of a storm, stayed there.

| Option | Why it lost |
|---|---|
| No limit for any mirror | A gateway that buffers requests would receive the whole log, and the status would show no progress. tlog-mirror recommends even smaller requests. |
| Intermediate checkpoints, each within one request | It would survive interruptions. But no checkpoints are stored for earlier sizes, a new signature would need a timestamp at which that size was the largest, and a mirror that has accepted the latest checkpoint takes no earlier `upload_end`. |
| **No limit after a 500 for a partial upload** | It wastes one request for each leader. A 413 restores a limit. |

Tessera builds its tree after the last package, so the response's timeout grows by 20 us for each entry. A request can now last for hours, so a leader that
steps down ends it at the next write.

An empty Tessera mirror had none of 1,000,001 entries after 70 s before the change, and all of them within 30 s after it. An interruption still loses the whole
request; only Tessera can change that.

## Sunlight's rate limit
Skylight, its read path, gives all clients without an email address or URL in `User-Agent` 75 requests/s together, and asks them not to fake one. A constant
with this project's URL would pass its check, but would not lead to whoever runs the client. So the operator supplies the contact. A CA's nodes default to its own website or
ACME URL, and a command without a contact says so at its first 429.

`mtca monitor --once` read 1,000,001 entries from one Sunlight mirror in 106 s without a contact, and in 3.2 s with one.

## Other differences
| Observation | Effect |
|---|---|
| Both need the CA's key as a signed-note verifier key, which no command printed. | `mtca inspect` does now. |
| After a restart, Sunlight answers 422 to `add-entries` until it has seen `add-checkpoint`, and drops uncommitted entries. | None: every attempt starts with `add-checkpoint`. |
| Tessera accepts a log's first checkpoint with any old size. | None. |
| Neither reveals its pending checkpoint. | [The pending size](foreign-mirror-pending-size.md) |

## Runs with the real programs
All ran on one machine.

| Combination | Result |
|---|---|
| This CA with 3 Sunlight (commit 7622dc0, built with torchwood v0.11.0) and 2 Tessera mirrors (commit 02a1e340) | 14,502 verified certificates at 300/s, while mirrors and sequencer replicas were killed; then `monitor`, `snapshot` and `next-log` |
| The highest rate of the log with 5 mirrors of one kind, which shared 3 cores and one busy disk with the CA; single runs of 8 s | Sunlight kept up with 10,000 entries/s and reached 14,800. Tessera kept up with 20,000 and reached 29,100, near the limit of those cores. |
| An empty mirror of each kind, and a log of 2 million entries | Both caught up within 72 s at 100 orders/s, although they and the leader were killed meanwhile |
| cactus (commit e07fde7) with 5 mirrors of the first version | `mtca verify` accepted its certificates under a 3-of-5 policy |
