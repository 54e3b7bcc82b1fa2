# A spare that lost its trial was tried again at once, and a test failed now and then

**Class:** flaky test. **State:** fixed.

**Found by** a model that ran the tests many times on a busy machine.

**How it showed.** `TestASlowNodeIsReplaced/storage` failed in about 1 run of 96; we saw 3 in 252. With one replica at a tenth of its speed, a simulated export took 12.65 s against 11.48, just over the 10% allowed.
The clock is simulated, but the order of goroutines within one instant is not.

**Cause.** The fault was in the rules. Some input always holds up the merge, so a sound replica is put on trial against the spare, and is held back for 120 ms to give that a head start.
If the spare is the slow replica, it does not deliver even so, and the primary wins. Nothing remembered that. The wait that the trial itself had caused counted as more lag, so the next trial began with the next frame.
A trace showed up to eight in a row, until the server's budget was spent. Buffers usually hid that second. In the slowest traced run (12.3 s) the mid saw it, took the leaf for slow, and moved to another, which did it all again.

**Fix.** A trial that the primary wins clears the lag, and doubles the lag that the next one needs, up to eight times. It does not end the trials, since the primary may be slow and the spare only cold.
In 300 runs, with three exports each, the longest then took 11.9 s. The test is unchanged.

**Test.** The script `internal/query/hedge/testdata/lost-trial`, which has a mutant. It had eight trials in its first 1.2 s, and now has two.
