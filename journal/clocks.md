# Wrong clocks

## The problem

Independent tests of 58bd425 (model-labelled) found this, and that a step on the leader skipped a key scan and emptied the CRLs.
Every node stamped and judged with its system clock. With the clock faults of `mtca-sim chaos` on 58bd425, about 21 s each:

| Fault | Result |
|---|---|
| One frontend 90 minutes ahead | 1,159 certificates with notBefore 30 minutes in the future |
| One frontend 2 days ahead | 946 failed orders; 9 reads of orders that went from invalid back to pending |
| A shard's leader 2 days ahead | No delivery for 21.9 s |
| The sequencer's leader, then a mirror, 2 days ahead | No delivery for 21.2 s; 1,018 post-dated signatures |
| A shard replica starts 2 days behind | It exits, because its TLS certificate is not valid yet |

Every running node stayed ready.

## Options

Only the chosen option was built; the others lost on paper.

| Option | Verdict |
|---|---|
| Ask the kernel (`adjtimex`) or an NTP server | A misconfigured daemon reports that it is synchronized, and a server is a new dependency. |
| Compare with peers and keep reading the system clock | Wrong stamps from the step until the next comparison: thousands of certificates at full load. |
| Follow the peers' median | Keeps a node serving, but its resolver still checks DNSSEC by the wrong clock. A CA could also set a mirror's time, and so both conditions of its pruning. |
| Anchor to the monotonic clock, and adopt only confirmed readings of the own clock | Chosen. |

The anchor alone is not enough: the monotonic clock stands still during a suspension, and then the system clock is the
right one. So `CheckClock` compares the two on every call and fails until the peers have decided. Peers report their system
clocks, not their confirmed times, so that no error can confirm itself.

The peers are a fixed list. Rotating through the cluster would leave an isolated node with a reconnecting client for each
of 1,000 nodes. The list has all sequencers, so a node that can reach none of its peers could not issue anyway.

## Cost

On a busy 32-core machine, `go test ./internal/clock -bench .`: `Now` 55 ns, `time.Now` 70 ns, `CheckClock` 156 ns. Three idle
18-node clusters side by side, once, for 20 s: 0.166 cores with comparisons and 0.159 with an interval of an hour.

## Mistakes

- The offset was the median of the answers so far. With two peers, one of them wrong, a right node reported that peer's
  offset and would have raised the alert. It is now the median of the peers that agree.
- A mirror verified its peers' HTTPS certificates by its wrong clock. No peer would have answered, and it would have
  trusted the clock.
- A frontend accepted connections before its first comparison, so a rolling restart gave a few clients 503.
- The timeout for optional peers counted from the last answer, which a mirror's interval already exceeds.

## Shifting the clock of a process

Go calls the vDSO directly, so libfaketime has no effect, and time namespaces do not cover the wall clock. Rewriting
`time.Now` in the project's source would miss `crypto/tls`. Replacing it in the standard library rebuilds every package. An
overlay that adds two files to `cmd/mtca` redirects the runtime's pointer to `clock_gettime`, and costs one link step.

## Tests

The tests of `internal/clock`, `TestIneligibleLeaderTransfersAtOnceAndIsNotPreferred` and `TestWrongClockBeforeOrDuringACheckDecidesNothing`.
On real processes: the scenario `wrong-clocks` and `TestNodeWithAWrongClockRejectsOnlyWhatDependsOnTheTime`. The figures above were
measured on the unreleased branch from which this code was taken.
