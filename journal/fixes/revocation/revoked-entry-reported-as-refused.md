# An order said that the log had refused an entry that it held

**Found by** an independent test of clients' histories (model-labelled). A key was blocked between an entry's append and its certification.

The outcome is intended: an append cannot be undone, so the entry is revoked, and the order becomes invalid instead of delivering a revoked certificate.
The order's error now says "refused the entry or revoked it", and the description of the `one-leaf` check names the case. The check itself is unchanged.
