# A web page could read the status address

**Found by** a review against the specifications (model-labelled). The status address answered for any `Host`, so a page whose name was rebound to
loopback could read the status and start profiles through an operator's browser.

**Fix.** `restrictHosts` accepts IP addresses, `localhost` and the names in the node's own configuration. `Sec-Fetch-Site` was no option, because
browsers do not send it to plain HTTP origins. The cost is that a scraper or proxy that uses another name must send an accepted `Host`.

**Test.** `TestStatusAddressRejectsForeignHostNames`.
