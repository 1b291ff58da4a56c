# A request bypassed the proxy's check of the host

**Found by** an independent test of the clients (model-labelled).

The target `x:http://internal.test/` reached another virtual host of the upstream: `net/url` parses it as opaque, the check looked only at `Host`, and the opaque part
became the whole target. Such a target now gets 400. An upgrade to `h2c` would have given the client an unchecked connection too, so the proxy drops
an `Upgrade` to HTTP or TLS. The test is `TestClientCannotBypassTheCheckOfTheHost`.
