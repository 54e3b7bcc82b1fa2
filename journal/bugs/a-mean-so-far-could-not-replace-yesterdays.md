# A mean so far could not replace yesterday's

**Class:** promise. **State:** fixed. No release had it.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A job that keeps `--day today --agg twa` in one file was refused from midnight until 18:00, as if it were to replace a much longer export.

**Cause.** [The range of a time-weighted mean now ends at the present,](a-mean-so-far-counted-the-future.md) and the guard compared those few hours with the whole day before.

**Fix.** A mean that ends at the present may replace one that ended before it begins. The first fix forgot to ask for the present, and a tester replaced a month by one past day.

**Test.** `TestOnlyAMeanSoFarReplacesThatOfTheDayBefore` in `internal/transfer/export`.
