# A mirror that reads one gzip member refused every upload

- **Found by** an independent test against other implementations (model-labelled).
- **Symptom.** A mirror that reads only the first member, as Azul's does, answered each `add-entries` with 400.
- **Cause.** An upload was a stream of several members, so that stored bundles need no new compression.
- **Fix.** An upload is one member, unless the mirror's last response had the header `Mtca-Gzip-Members: multiple`.
- **Rejected.** A retry after a 400 needs no header, but 400 has other causes, and the first upload after each change of leader
  would fail.
- **Cost.** The leader compresses each upload again for a mirror without the header, which includes mirrors of the previous
  version.
- **Test.** `TestMirrorThatReadsOneGzipMemberCosigns`, `TestMirrorThatAsksForSeveralGzipMembersGetsThem`.
