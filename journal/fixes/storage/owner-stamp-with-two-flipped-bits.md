# Two flipped bits made a data directory another node's

**Found by** an independent test of the operator's tools (model-labelled), by reading. With two changed bits in the `name` of `owner.json`, the node refused to start.

**Cause.** The `checksum` was never compared. **Fix.** A stamp with the node's own version and checksum is written again. One whose checksum is damaged too is still refused.

**Test.** `TestOwnerStampWithOwnChecksumIsRepaired`. The end-to-end case of another CA's directory changed only `key_hash`, and now changes the checksum too, as a real one does.
