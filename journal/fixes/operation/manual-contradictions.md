# The manual contradicted itself or the product

**Found by** a review of the promises (model-labelled), which listed 21 pairs of statements. Most ended with the fix of a bug that has its own entry.
These are the others.

| Statement | Truth | Resolution |
|---|---|---|
| A certificate has the cosignatures of 3 of 5 mirrors. | A cluster file with 2 of 3 was accepted. | A public CA needs a quorum of at least 3 (`TestPublicCANeedsAQuorumOfThreeMirrors`). A private CA may choose, so that existing ones keep running. |
| The CA signs only checkpoints, with a padded standard scheme. | The draft needs subtree signatures, and revocation needs CRLs and lists. The default is ML-DSA-44 itself. | docs/design/log.md lists what the key signs. `ed25519-padded` remains a setting. |
| A stale client verifies every issued certificate. | It rejects an expired one, as any client does. | The promise says "unexpired". |
| At most 220 landmarks in 7 days. | Any interval was accepted. | A public CA needs 46 minutes. |
| A million certificates take 0.1 GB on a reader. | Batch records add 19.5 KB per round, or 6.8 GB a day. | The sizing section has both. |
| Stock clients work unmodified. | Go 1.26 and older cannot parse the issuer name that the draft requires. | No conforming certificate avoids that. The promise names the exception. |
| A certificate can be downloaded for 10 days. | Its batch record is deleted 2 days after its landmark expires, so after 9 at the earliest. | Records are now [kept a day longer](../acme/download-ended-before-its-order.md). |
| `mtca dev` validates as production does. | It needs no DNSSEC, and connects to loopback. | Its help says so, and a public CA can relax neither. |
| `allowed_suffixes` restricts all identifiers; a challenge is tried once; one of two perspectives may fail; a response is held for 5 s. | It does not restrict addresses; the CA's own failure is repeated; two registries must agree; 4.5 s. | Each page was corrected. |

`TestManualNamesExistingTests` now covers every page.
