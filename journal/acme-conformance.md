# What end-to-end ACME tests changed

The frontend had been tested on successful orders only. The tests in `e2e/acme_*_test.go` send each request to the next
frontend, with a nonce from the other one, and check the common headers on every response. Accounts, key changes and their
races, revocation, resumption after a kill, and failover passed at once. These did not.

| Finding | Options | Choice |
|---|---|---|
| With 32 requests of 80 to 129 KB in flight per test on shared HTTP/2 connections, requests got 408 after 5 s. Their incomplete bodies filled the 1 MiB window, so none could end. | A larger window only moves the limit and costs memory per connection. Returning window for incomplete bodies removes the bound. | Refuse the stream that passes 7/8 of the window. Clients repeat a refused stream, and the others finish. |
| Limits were checked only at newOrder, and renewals are exempt from the order limit. An account could prepare any number of orders and then finalize them all, or fail them all. | Charging at newOrder lets anyone use up the quota of another's names. | Check the name set again at finalize, and failed validations at the challenge. Without a blocked subject this costs one atomic load. |
| Any order with `replaces` was exempt from the name set limit, so a client that renews on every run was never stopped. | | The exemption starts when that certificate's window opens. A revocation or a moved window opens it. |
| An order without `profile` showed the current default. After a change of the default, a 168-hour certificate's order said `short`. | Storing the name at newOrder fails orders in progress when a rolling change renames the profile. | Show `profile` only if the order named one. |
| A challenge whose authorization was deactivated through the other frontend returned 200 `pending`, from the cached order. | | Check the status that the write returns. |

Left as it is: a validation without a certificate makes the next order a renewal, so `certificates_per_domain` can be
passed at the rate of `orders_per_account`. Telling the two apart needs a record per issued name, a write on the hot path.
