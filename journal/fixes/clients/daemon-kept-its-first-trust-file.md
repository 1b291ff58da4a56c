# A daemon discarded every renewal after a key change

**Found by** an independent test of the clients (model-labelled).

It loaded `--trust` once, so it rejected each certificate of the new CA, ordered another, and let the site expire.

It now reads `--trust` and `--tls-root` before each check, and keeps the previous contents of an unusable file. A rejected certificate is
[kept for the next attempt](daemon-ordered-in-a-loop.md). The tests are `TestClientsKeepRunningThroughEveryChangeOfTheCA` and `TestProxyOutlastsAnUnusableTrustFile`.
