# A refilled store took room that it had promised to writes

**Class:** hang. **State:** fixed.

**Found by** the shard's simulation, in a run of 100,080 schedules.

**How it showed.** A refilled replica had 40,000 bytes to spare. Its next seal took 131,072, and the disk stayed full.

**Cause.** A store holds back 128 KiB for its manifest, but made that file only after writing a manifest. A snapshot does not bring it, so those bytes counted as free.

**Fix.** The file is [made and synced when the store opens](../four-failures-in-100000-schedules.md). The log's trimming was the first suspect, but that log had 76 bytes.

**Test.** `TestARefilledStoreTakesNoRoomThatItHasPromisedToWrites` in `internal/storage/replica`.
