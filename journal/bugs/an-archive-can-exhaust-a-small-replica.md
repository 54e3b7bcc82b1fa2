# An archive can exhaust a small replica

**Class:** crash. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** An oversized `catalog.json` in the archive, or about 9,500 archived days at 64 MiB, gets small storage nodes killed for memory.

**Cause.** The catalog is read whole, up to 256 MiB, and each day holds two open files. No budget counts either.

**Fix.** None has been tried for what is open.

**Test.** No test yet.
