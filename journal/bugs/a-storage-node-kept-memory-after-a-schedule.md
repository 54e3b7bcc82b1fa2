# A storage node kept 64 KiB after one schedule of the tree

**Class:** flaky test. **State:** fixed.

**Found by** 100,000 schedules of the tree's simulation, of which only seed 54804 failed.

**How it showed.** After an in-cluster task on two shards, one replica had no stream open, but 65,536 bytes were still reserved. Of 30 replays, 27 failed in that way.

**Cause.** The simulated network, and no leak. The replica's link had been slowed to 20 KB/s, and a frame of a cancelled stream was half written. The replica closed the connection, as it should.
That ends a write on a real socket, and so frees the frame. The simulated write slept on for all of its 12.8 s, which was 30 ms past the check that nodes are idle.

**Fix.** Closing a simulated connection ends a write that waits on it. The schedules, their limits and the product are unchanged.

**Test.** `TestClosingEndsAWriteThatWaits` in `internal/dev/treesim`, and under the same name for real sockets in `internal/base/quiet`.
