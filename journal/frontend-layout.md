# The layout of the frontend

**Problem.** `Frontend` had 177 methods, each of which could reach every field. The logic took the HTTP exchange, so background
work built a fake one, and some decisions wrote response headers. What counts as a renewal was spread over five files.

**Result.** `frontend` keeps HTTP, admission, JWS, rendering and the operator's commands. `accounts`, `orders` and `certificates`
take a `call.Context` and arguments. `cluster` and `blockedkeys` own the copies that all three read. In the frontend,
`orders.renewalPolicy` alone finds precedents and exemptions; a shard still finds its own precedents inside the order's write.

| | Before | After |
|---|---|---|
| Methods of the largest types | `Frontend` 177, `admission.Controller` 42 | `Controller` 39, `cluster.View` 32, `Frontend` 25, `blockedkeys.Set` 17, `orders.Authorizations` 12 |
| Lines of package `frontend`, without tests and generated code | 6,117 | 2,561 |
| Lines of the new packages | | `orders` 1,776, `accounts` 985, `certificates` 757, `cluster` 711, `blockedkeys` 323, `call` 126 |
| Total, with 48 lines that moved to `quota` | 6,117 | 7,287 |

The added lines are imports, constructors, package comments and split assignments.

**Cost.** Allocations per request are equal, as the mean of 1,000 calls of `Serve` with a stateless shard in the same process, whose
own allocations count too: newOrder 52, authorization 38, challenge 115, finalize 119, order 34. A successful download and CPU time
were not measured. A download has one more lookup, of its CA's subtree cache in a `sync.Map`.

| Option | Outcome |
|---|---|
| Embedded structs with the same methods | Rejected: every method could still reach all state. |
| `context.Context` for the deadline | Rejected: it allocates a context and a timer per request, and cancellation must not interrupt a sequence of writes. `call.Context` is a field of the request's one allocation. |
| Only `accounts`, `orders` and `certificates` | Not possible without interfaces or an import of `frontend`: all three read the settings and the blocked keys. |
| The subtree cache and the key cursor as fields of `cluster.Issuer` | Rejected: `cluster` would contain the state of packages above it. `IssuerMap` ties that state to the CA's activation instead. |
| Splitting `admission.Controller` | Only the three methods of `poolTable` moved. The others read the same queues and budgets under one mutex. |

**Tests.** Most still drive a whole frontend through `Serve`, and so stay in `frontend`. Five wrote or read fields that are now private
to another package. They reach the same state through a fake reader: an aged list of blocked keys, or a cosigned batch record.
