# Keys in a PKCS #11 token

## Problem

A module is a C library, and `mtca` is static. A call into it cannot be interrupted, and a network HSM does hang.

| Option | Result |
|---|---|
| A build tag, with the module in the node | Two builds of `mtca`. A hung call holds its thread and session for good, `C_Finalize` is undefined while it lasts, and a crash ends a Raft replica. |
| Loading the module without cgo | The same faults, and the program is dynamic anyway. |
| A signer service that the operator runs | Another unit, socket and permission for each node. Nobody restarts it when it hangs. |
| A child process of the node | Chosen. Every failure has one remedy, SIGKILL and a new process, which also renews sessions and logins. The node never holds the PIN. |

The protocol is `net/rpc` on a socket pair, since modules write to standard output. The library is `github.com/miekg/pkcs11`. It lacks the
constants of versions 3.0 and 3.2, but takes any mechanism and attribute, which ML-DSA needs.

## Detecting failures

A follower signs nothing, so without a test a leader would hand over to a replica with the same fault. Reading the session's state
does not show a wrong signature or a deleted key, so the test is a signature, on a constant that is no statement of the CA.

An error for one message does not condemn the token if the test passes right afterwards. Otherwise a CRL above the token's size limit
would make every leader hand over in turn.

The mirror had two faults that a key in a file never showed. It treated a failed signature as a failure of its storage, and it kept a
failed subtree signature in its cache until the next checkpoint, which an idle log never brings.

## Tokens with ML-DSA

| Token | ML-DSA-44 |
|---|---|
| SoftHSM 2.6.1, Debian 12 | None |
| NSS 3.118, conda-forge | The headers have the constants, but `MLDSA_NewKey` only returns an error |
| The NSS in Firefox ESR 153, Debian 12 | Not in the list of mechanisms |
| The NSS in Firefox 157, conda-forge | Generates, imports a seed, and signs |

## The sequencer does not know about tokens

The first version had the sequencer poll each key on its loop and set its own fitness. Now the node, which owns the child process, reports each change to the
replica as it reports a wrong clock, and to the sequencer a token is a `crypto.Signer` that can fail. The leader waits for its peers' next probes before it hands over,
since replicas that share one token are about to see the same fault.

`TestTokenOutagesUnderLoad`, one run at 20 orders/s on 3 busy cores: a token that hung, signed wrongly or crashed cost one change of leader each, and no order. New entries
followed after about 6 s for the hang, which includes the 3 s timeout, and after about 1 s otherwise.
