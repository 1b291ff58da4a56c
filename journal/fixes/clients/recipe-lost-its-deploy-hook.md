# The nginx recipe served an expired certificate

**Found by** an independent test of the clients (model-labelled). With `renew_before_expiry` set as the manual advises, certbot renewed the files and never reloaded nginx.

**Cause.** `certbot renew --deploy-hook` stores the hook only if that run renews. `TestServerRecipes` hid this, because it added `--force-renewal` to every command.

**Fix.** The recipes put the hook in `renewal-hooks/deploy`. It costs nothing.

**Test.** `TestServerRecipes` runs each recipe while no renewal is due, and renews afterwards.
