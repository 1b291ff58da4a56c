# An intact archive looked empty, and the restore deleted it

**Found by** independent tests of replication and of buckets (model-labelled), with EIO at the archive node's start, and with a directory object in MinIO.

**Cause.** The node skipped unreadable blocks for its whole incarnation. MinIO answers a listing of one key with only the directory object. The group then took an empty log for an empty archive.

**Fix.** An archive with a manifest and no log object has a corrupt head, whatever made the listing short. The node reads one unreadable block of each segment again every second, and starts a new
incarnation once that succeeds. A listing asks for at least two keys.

**Rejected.** Failing the node's start at an unreadable block would let one bad sector stop the archives of all groups.

**Cost.** One more key in each listing of a bucket, and one more listing for an empty archive.

**Tests.** `TestArchiveWithAnUnlistedLogIsNotEmpty`, `TestSegmentIsListedOnceItsReadErrorsEnd`, `TestDirectoryObjectHidesNoName`.
