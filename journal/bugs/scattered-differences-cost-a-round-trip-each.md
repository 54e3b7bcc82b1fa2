# Scattered differences cost a round trip each

**Class:** promise. **State:** fixed.

**Found by** a model that retested the fixes independently.

**How it showed.** A replica was cut off from its peers, and lacked every 250th of 60,000 series. Over links with a round trip of 14 ms, a list of series took 4 to 5.4 s in place of 0.5 s.

**Cause.** The third replica's stream was closed after 200 records that agreed, so each difference opened a new one. And the limit on waiting for it was checked only at a tick, which a wait under 40 ms never reaches.

**Fix.** The stream stays open for four times as long as opening it took, and the limit is checked before every wait. The limit alone would have let odd samples through in long reads.
The same list now takes 0.5 to 1.3 s, in eight runs on 32 cores with a load of about 100.

**Test.** `TestScatteredOddSamplesAreLeftOutOverALongLink` and `TestAThirdThatIsNeverLateByATickHasALimitToo` in `internal/dev/treesim`, each with a mutant.
