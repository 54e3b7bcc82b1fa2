# `init` made an old copy of a replacement disk

**Class:** loss. **State:** fixed.

**Found by** a model that read the manual's warnings as missing refusals.

**How it showed.** `init` on a replacement disk exited with 0. That disk then claimed to have lost nothing, and so used up the one old disk that a shard can bear.

**Cause.** `init` looked only at its own disk.

**Fix.** It asks each peer for its public metrics, and refuses if one holds series. A peer that does not run cannot be asked, and in a new cluster none does. The shard then still treats the disk as an old copy.

**Test.** `TestInitRefusesAReplacementDisk` in `internal/dev/e2e`.
