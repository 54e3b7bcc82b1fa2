# The Go client exported nothing for a Query without a range

**Class:** wrong answer. **State:** fixed.

**Found by** a model that followed up leads in the handling of files.

**How it showed.** A `Query` with only `Match` gave 0 of 100 samples and no error. So did an `End` of `time.Unix(math.MaxInt64, 0)`. By reading, a `Lookback` under a millisecond became the default.

**Cause.** The zero time was sent as the year 1, `UnixMilli` overflowed, and the look-back was rounded down to 0.

**Fix.** A zero time is no bound, as in `Search`, and a time beyond the years 1 to 9999 is the nearest one within. A look-back must be whole milliseconds, as a step must.

**Test.** `TestATimeThatIsZeroOrFarOffIsNoBound` and `TestALookbackIsNeverRounded` in `client`.
