# The estimate for Parquet was about 15% too high

**Class:** wrong answer. **State:** fixed.

**Found by** a model that checked the limits which the project's journal and manual admit.

**How it showed.** `--estimate` said 112 GB for a night of 95 to 97 GB. For a day of 200,000 generated series on one machine it was 11.7% high.

**Cause.** It encoded a thinned result. The series of a row group share dictionaries, and series that lie far apart have less in common than neighbours do.

**Fix.** For Parquet, the bytes of a sample come from one row group of neighbours in each of up to 48 stretches of keys. The same day is now 0.3% high, and one of a million series 1.3%, in one run each. The full night was not run again. It costs up to 48 more short queries: the estimate of the million took 2.9 s on a busy machine.

**Test.** `TestAnEstimateOfParquetCountsWhatNeighboursShare` in `internal/dev/e2e/exports`.
