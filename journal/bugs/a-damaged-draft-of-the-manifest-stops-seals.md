# A damaged draft of the manifest stops seals

**Class:** hang. **State:** open.

**Found by** an independent tester (a model), by reading the code.

**How it showed.** In a simulation, every call with `store/MANIFEST.new` fails with EBADMSG on one replica. It is never ready again. Its peers go on.

**Cause.** Each seal writes that name, and no call can remove a file with a damaged inode. The store opens, so it is not set aside.

**Fix.** None was tried. Such a store could be set aside and refilled.

**Test.** `TestAReplicaMendsALeftOverManifestWithADamagedInode` is expected to fail.
