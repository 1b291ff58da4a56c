# A refresh stored a revocation list older than its header

**Found by** an independent test of the clients (model-labelled).

**Symptom.** With two readers behind one URL, one of them cut off, `mtca snapshot` verified a header with new revocations and then saved a list without them.

**Cause.** The number of the whole list was compared with that of the previous snapshot, and not with that of the header.

**Fix.** The header's number is the minimum. A cache may keep an older list for 1 s, so the client makes three attempts, 1 s apart, before it
returns `ErrBehind`. Each downloads the list again.

**Test.** `TestListMustBeAsNewAsTheHeaderBeforeIt`.
