# A damaged draft of the manifest stops seals

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model), by reading the code.

**How it showed.** In a simulation, every call with `store/MANIFEST.new` fails with EBADMSG on one replica. It is never ready again. Its peers go on.

**Cause.** Each seal writes that name, and no call can remove a file with a damaged inode. The store opens, so it is not set aside.

**Fix.** `disk.Replace` then writes its draft under a second name. Setting the store aside would have cost a whole refill, for a file that nothing needs.

**Test.** `TestAReplicaMendsALeftOverManifestWithADamagedInode`. `TestALeaderThatCannotSealHandsOver` stopped seals by this very fault, so it now fails both names.

**Cost.** None.
