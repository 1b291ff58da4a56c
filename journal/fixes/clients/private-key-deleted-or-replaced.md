# `mtca request` deleted or replaced a private key

**Found by** an independent test of the clients (model-labelled).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With EIO from `readlink`, the command exited with 0 and left `key.pem` as a dangling link. | `RecoverSet` took the error for "not a link", and removed the staging directory with the only copy. | It selects links by their type, and returns every error before it removes anything. | `TestFailedReadlinkDeletesNoFile` |
| A linked key on an unmounted volume was replaced. | A dangling link counted as no key. | A key is generated only if `Lstat` finds nothing. | `TestLinkedKeyWithAMissingTargetIsKept` |

A site that removes the link's target in order to get a new key must now remove the link too.
