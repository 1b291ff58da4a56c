# A node accepted a truncated TLS chain

- **Found by** saving each file that operators edit in other ordinary forms, and reading the loaders that refused one (model-labelled).
- **Symptom.** With the last block of `public.pem` cut short, a start or reload succeeded and the node served an incomplete chain. Indented, UTF-16
  or CR-terminated certificates and keys, and chains joined without newlines, were refused.
- **Cause.** TLS certificates, keys and roots went straight to `encoding/pem`, which skips a block that it cannot read.
- **Fix.** They pass through `inputfile`, like all other PEM files, and so does the key of `mtctls.LoadCredentials`.
- **Cost.** A node with such a damaged file no longer starts. The error names the block.
- **Test.** `TestKeyPairKeepsItsWholeChainOrFails`.

The cluster and node files, `trust.json`, snapshots, certificates, block lists and external account keys gave the clean result or an error with the cause.

A file that is cut between two blocks, or in the first 11 bytes of one, still loads: PEM has no block count, and allows text after the last block.
