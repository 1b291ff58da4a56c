# Two changes of the generator, compared with real clients

While the overload scenarios were being fixed, the load generator changed in two ways that improved their results. An independent review (model-labelled) asked whether real clients behave like that.
I read the source of each.

| Client | After a failed connection | Waits for a validation |
|---|---|---|
| certbot 2.1 | Exits | 90 s |
| lego 5.11 | The library fails. The command makes up to 5 more attempts, with a backoff. | 100 times the challenge's `Retry-After` |
| acmez 3.2, which Caddy uses | 2 more attempts, 250 ms apart | 5 minutes |
| acme.sh | Repeats the directory after 10 s up to 10 times, and a nonce after 2 s | Not read |

**No reconnection after a reset in the handshake: reverted.** Only certbot and lego's library give up at once. The generator again makes three more attempts without a pause, as it did in the second release.
That is harsher than any of these clients, so it flatters nothing. An order now counts as promptly refused by its first reset, because each further attempt may wait for 5 s again.

**20 s more for the order of a hanging site: kept.** The server gives its verdict after 17 s, and the scenarios' timeout is 15 s. The three clients wait far longer, and do get that verdict. Without the
extension, a correct rejection of an invalid order counted as a miss among the 99% of valid ones. With it, those orders keep their connections and validation slots for longer, and one without a verdict is still a miss.
