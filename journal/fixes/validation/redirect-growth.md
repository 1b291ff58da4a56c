# Relative redirects made an order 6 MB

Found by an independent test of the protocols (model-labelled). Ten relative redirects gave URLs of 60 KB, each stored in a problem.
Reading the order kept deposing the shard's leader. The limit applied to the `Location` header, not to the resolved URL.

It now applies to both, and problems quote 256 bytes of a URL. Orders that are already stored keep their size until they expire.
Test: `TestRelativeRedirectsCannotGrowTheURL`.
