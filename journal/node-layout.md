# The layout of the node

**Problem.** A design review (model-labelled) found that `node.node` was the process, the wiring of seven roles and the offline commands at once. Each of its
126 methods could reach each of its 34 fields, and the offline commands ran on a value without an event loop or ports.

**Decision.** Each group of fields that changes together has its own type and package. `node` orders the start, a reload and the shutdown.
[doc.go](../internal/node/doc.go) lists the packages and the invariants.

| | Before (a5a88d78) | After |
|---|---|---|
| Methods of `node.node` | 126 | 31 |
| Its fields | 34 | 18 |
| The next largest types | `dependencyMonitor` 7, `keys` 6 | `roles.Environment` 28, `liveconfig.Store` 15, `peers.Network` 12, `membership.Authorizer` 11 |
| Lines of package `node`, without tests | 3,791 | 912 |
| The same with its 9 subpackages | 3,791 | 4,291 |
| Methods of `config.Cluster` | 52 | 35 |

The 500 added lines are imports, constructors and comments. No function on the path of a request changed.

**Options.**

- Structs embedded in `node` would lower the count, but leave all state reachable.
- With only `datadir`, `storagecheck` and `membership`, the storage check would still need the configuration, the stores and the connections of `node`. So those became
  packages too.
- The wiring of the roles could have stayed in `node`, at 59 methods. In `roles` it sees only an `Environment`, whose members are fixed before a role starts.
- `config.Cluster` is a document without hidden state, so there was nothing to separate. Its 17 rules became functions, like the other rules of the package.
- `nodeapi` imported `config` for `Role`, and `sequenceradmin` for `RecoveryRequest`. Both are parts of its messages, so they moved down, and `nodeapi` joined the other API packages.

## The smallest packages

| Packages | Result |
|---|---|
| `hugepages`, `parallelism` | Merged into `tuning`: both adapt the process to its load. |
| `longpoll`, `eventloop` | Merged: the queue is a timer of the loop. |
| `inputfile`, `secretfile`, `durablefile` | Kept. The public `verify` imports the first, and would gain `crypto/tls` from the second and Pebble from the third. |
| `exclusive` | Kept. Ports and directories share its wait for a killed predecessor, and no other package has both. |
| `timeutil`, `clock` | Kept. The public `logclient` would gain `rpc`. |
| `hostdial`, `tlsclient`, `useragent` | Kept. They share no job, and `rpc` and `logclient` would gain uTLS. |
| `der` | Kept. Inside `mtc` its functions would become public, for `profile` and the CRLs. |
| `testacme`, `testutil` | Kept. Almost every test would link an ACME server. |

The `--help` output of all 65 commands and command groups of the three programs differs from that of f9a0164a only in the paths of the manual's pages.
