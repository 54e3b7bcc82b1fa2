# The manual's way back from a failed upgrade deleted all three old stores

**Class:** loss. **State:** fixed.

**Found by** a model that followed up leads from reading the code.

**How it showed.** Disks of format 1 had room for the second copy, but not for the new log. The upgrade failed on all three. The manual said to delete `migration.*` and go back; after that 0 of 10,000 samples could be read.

**Cause.** By then the old store had been renamed to `migration.old`, which the pattern matches. A kill between the two renames left both stores under that pattern.

**Fix.** The old store is renamed to `format1.retired`, a name that no operator gives a folder by chance. If a start finds it without the record of its successor, it puts it back and converts again; no replica has served from the new store at that point. The error says that it is too late for the old binary.
Making the log before the switch would close the case of the full disk, but not that of the kill, and would leave a log beside a store that the old binary goes on changing.

**Test.** `TestDeletingTheConversionsFilesLosesNothing` in `internal/storage/migrate` deletes those files at every sync of the switch.
