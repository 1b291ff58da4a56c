# The HAProxy recipe installed another site's certificate

**Found by** an independent test of the clients (model-labelled), on a host with a second certbot certificate.

**Cause.** The hook copied `$RENEWED_LINEAGE`, whichever it was, to `site.pem`.

**Fix.** It names the site's directory. HAProxy is then also reloaded when another certificate is renewed.

**Test.** `TestServerRecipes/HAProxy` renews a second certificate last.
