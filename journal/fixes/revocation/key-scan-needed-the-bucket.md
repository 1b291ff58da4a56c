# During a bucket outage, a compromised key's other certificates stayed valid

**Found by** an independent test of the stored records (model-labelled). Only expired entries were archived, yet no new certificate with the key was revoked.

**Cause.** The search went upwards from entries that are at least 9 days old, and started there again after each error.

**Fix.** It goes from the newest entry downwards, in chunks that lie in one segment. After an error it continues where it stopped, because starting again
would occupy a core for the whole outage. A newly blocked key does start it again.

**Cost.** None. `unscanned_key_count` stays positive until the bucket is back.

**Test.** `TestKeyScanRevokesLocalEntriesWhileTheArchiveFails`.
