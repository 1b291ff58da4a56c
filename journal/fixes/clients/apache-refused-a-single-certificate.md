# Apache's ACME client never obtained a certificate

**Found by** an independent test of plain use (model-labelled). mod_md 2.6.10 failed with "no link header 'up'", kept its fallback certificate, and logged a new entry at each retry.

**Cause.** Like certbot, it refuses a chain of one certificate. The CA added its own only for certbot.

**Fix.** It does so for `mod_md` too, which enlarges that server's handshakes by the CA certificate. Apache 2.4.72 then installed a certificate that verifies, and served it after a restart.

**Test.** `TestOrders/download_formats`. Apache itself is not in the suite.
