# A storage node kept 64 KiB after one schedule of the tree

**Class:** promise. **State:** open.

**Found by** 100,000 schedules of the tree's simulation, of which only seed 54804 failed.

**How it showed.** After an in-cluster task on two shards, one replica had no stream open, but 65,536 bytes were still reserved. Of 30 replays, 27 failed in that way.

**Cause.** Not yet traced.

**Fix.** None was tried.

**Test.** None yet. `go test ./internal/dev/treesim -run 'TestSchedules$' -seed 54804` replays it.
