# Fewer sequential waits in an order

## Problem

In [the storm](storm-table-1.md) each call took about 100 ms, and the slowest 1% of the orders, which validate 10 names in turn, spent 17 s authorizing. [An earlier entry](order-calls.md) lists the calls.

## Changes

Paired runs had 2 busy cores each and one frontend. "10 names" is 45 new orders/s of only such orders, with the storm's sites; the figures are medians in seconds.

| Change | Measure | Before | After |
|---|---|---|---|
| certbot and Caddy get `processing` at once for 3 or more names | certbot, 10 names | 6.95, 6.88, 6.81 | 4.44, 4.31, 4.27 |
| | Caddy | 7.60, 7.30, 7.30 | 5.10, 4.90, 4.85 |
| The address lookups and the reservation overlap the challenge's read | lego, 10 names | 4.71, 4.76, 5.00 | 4.18, 4.35, 4.53 |
| | Pooled orders at 5,000/s on an idle 32-core machine: authorize | 0.093, 0.093, 0.094 | 0.079, 0.070, 0.069 |
| | Their p99 | 0.395, 0.369, 0.388 | 0.392, 0.348, 0.341 |
| A validation's start is stored after 1.5 s instead of 0.5 s | `RecordValidation` for 2,000 renewals with sites of 300 ms, including the first change's additional starts | 4,955, 4,971, 4,947 | 4,138, 4,121, 4,098 |
| An order reuses the status that its renewal information has read | `GetStatus` in those runs | 4,022, 4,021, 4,021 | 3,057, 3,057, 3,057 |
| The order cache is bounded by bytes, so it takes 10 names | `GetOrder` in those runs | 486, 483, 488 | 284, 285, 278 |

None of them changed the CPU time by more than the noise.

- **`processing` at once.** These two clients respond to all challenges and then poll each, so a delayed response only made their validations sequential. lego and acme.sh poll each challenge before the next and would sleep for
  `Retry-After`, so the `User-Agent` decides. For one or two names the additional commit is not worth it.
- **The overlap.** Dropping the read would [try a failed challenge again](fixes/validation/challenge-returned-to-pending.md). So only steps that neither reach the site nor decide anything start early, once for each authorization.
  A reservation now belongs to its job, which had been the objection to this.
- **The status** is reused for 1 s, and only if the certificate is due, because a revocation in between would give any other an exemption. Real clients renew when it is due; the generator ignores the window, so only half of its renewals gain.

Not built: a later start for CAA checks, because that delay also bounds the age of the finalization's key check; and `GetStatus` beside `GetAccount`, which the reuse makes unnecessary.

## The CPU time above the sockets

I expected a few large items. `perf record -F 1777` of one frontend at 750 renewals/s has none. The handlers, JWS, admission, jobs, messages and calls take 32% together, without the signatures. The largest functions, with the libraries that they call, are
`jws.Parse` at 1.2%, `Method.Call` and `parseObject` at 1.1%, and `Serve` at 1.0%. Allocation is 9.1% of the process, and no caller above the sockets has over 0.5%. I changed nothing for it.
A renewal made 13.4 calls: 4.0 reads of authorizations, 1.9 validations, 1.6 statuses, 1.5 accounts, 1.2 key claims, and one each to create, finalize and prove.

## 1.5 times the capacity

The storm mix without retries, with all servers on 3 cores of a 32-core machine. The capacity is measured for 20 s before each run.

| Host | Clients' addresses | Delivered, of the capacity |
|---|---|---|
| Idle | One | **83, 82**, 100% |
| It withheld over 600 s of CPU time in each run of 130 s | One | 109, **69, 56**% |
| The same | 65,536 | 132, **56, 48**% |

Only the first row measures the CA, and it misses 85% in two runs. The cores are 98% busy, and a certificate comes with 0.6 connections instead of 0.4: an address that has a pool [prepays no order](overload-with-new-connections.md) with its handshakes,
so a client with its own connection is rejected after its handshake and renewal information. With many addresses, fair shares prefer those clients, whose orders cost more.
