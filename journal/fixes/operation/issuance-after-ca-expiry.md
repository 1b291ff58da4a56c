# The CA issued after its own certificate had expired

**Found by** an independent test of long operation (model-labelled). After 10 years, orders became valid with certificates that no client accepts, and `mtca status` listed no problem.

**Cause.** Only the verifier read the CA certificate's `notAfter`.

**Fix.** The status warns for the last year. Afterwards it reports an outage, and orders get 503. Orders of the last 7 days are not refused, since that would take sites offline earlier.

**Cost.** None before the expiry. The CA certificate still cannot be renewed; that would be a feature.

**Tests.** `TestNothingIsIssuedAfterTheCACertificateExpires`, `TestStatusShowsTheEndOfTheCACertificate`.
