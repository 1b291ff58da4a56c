# A reload connected to new perspectives, but counted the old ones

**Found by** two independent tests of the earlier reload fix (model-labelled). After two perspectives exchanged registries, a name was certified with
one registry. After two of five were removed, every challenge got 503.

**Cause.** `perspectives` awaited a restart, but the connections followed the new file at once.

**Fix.** A reload replaces the validator's list, and a perspective's client belongs to one address. Keeping the old perspectives until the restart
was rejected: a replaced machine must lose its authority at the reload. A check in progress at a moved perspective is repeated.

**Test.** `TestReloadAppliesChangedPerspectives`.
