# A site that has just returned stands in slowly

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model), on real processes in three sites with six shards, on a busy machine.

**How it showed.** The site that leads the map lost power until all its replicas were fenced, and returned. Half a second later a second site died. In four turns, writes stopped for 6, 8, 39 and 38 s, and then went on without an operator. If the second site died 8 s after the return, they stopped for 0.7 s.

**Cause.** Six waits came in a row, most of them for the dead site. The shards asked different placers, whose slow rounds overtook each other. [The journal](../a-site-that-stands-in.md) lists the waits.

**Fix.** All shards now avoid the site that they miss, and so agree on a placer. A round waits for a dark site once, and not at every step and attempt. A stand-in does not ask the roots again, and begins after 0.5 s.

**Test.** `TestASiteThatHasJustReturnedStandsInQuickly` in `internal/storage/replica`. Without the fix, writes waited 8 to 11 s there.
