# A simulated power loss failed beside a new mount namespace

**Found by** CI in `TestIncidentFullDisks`, and reproduced by an independent test (model-labelled): `sync` returned EIO after
the fault `power-loss`.

**Cause.** A mount namespace that any process creates copies the volume's mount, and keeps the shut-down file system alive.
`mount -o loop` reuses the loop device of an image file, and so attached the same dead file system.

**Fix.** The volume is detached lazily, and a sparse copy of its image is mounted. An earlier attempt only reported the
condition. A second loop device on the same file was rejected, because the old file system could write to it later.
The copy lengthens the outage by the time to read the volume's used blocks.

**Test.** `TestVolumeFaults` holds such a namespace.
