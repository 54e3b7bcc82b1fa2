# One late ping keeps a slow leader

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** The leader's round trip is 400 ms, and 3% of the messages between its followers take 220 ms. On a busy machine, 62 of 112 such leaders stayed for over 5 s, and 17 of 112 with cbf88cf3. No write failed. In the simulation, 2 of 600 new seeds still depose a sound leader.

**Cause.** [The yardstick of 16 pings](a-leader-is-deposed-by-chance-on-uneven-links.md) works through its peak, which one late ping sets, and which halves only every 10 s.

**Fix.** None was tried. A high quantile may serve better than the peak.

**Test.** No test yet.
