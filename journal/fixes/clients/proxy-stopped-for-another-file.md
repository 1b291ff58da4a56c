# A proxy with a valid certificate stopped because of another file

**Found by** an independent test of the clients (model-labelled).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| It exited if the directory was locked or read-only, or the key had another mode. | It noticed its certificate only after those steps. | It looks first. | `TestDaemonWithACertificateOutlastsProblemsWithOtherFiles` |
| A corrupt `order.json` or `standalone.pem` needed `--force`. | A guard against a wrong `--out` | Both cause a renewal. The guard remains for other names, a later format, and a file with a private key. | `TestCorruptCertificateOrStateCausesARenewal` |
| A corrupt landmark file failed every handshake. | The files were loaded all or nothing. | Each file is loaded by itself, and an unusable one keeps its previous credentials. | `TestCorruptFileDoesNotKeepTheOthersFromLoading` |
| It did not start with an unusable `--trust`, `--tls-root` or `--eab-key-file`. | They were read with the flags. | With a certificate it serves, and retries. | `TestProxyOutlastsAnUnusableTrustFile` |

The renewal after a corrupt `order.json` names no predecessor, so it counts against the limit for the name set.
