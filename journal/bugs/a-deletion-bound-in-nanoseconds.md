# A deletion's end in nanoseconds deleted all time

**Class:** loss. **State:** fixed.

**Found by** a model that tested the guards on requests independently.

**How it showed.** With 30 days of one meter saved, `delete_series` with `end` at day 10 in Unix nanoseconds got 204, and none of the 480 samples after the bound was left. Milliseconds got 400.

**Cause.** Prometheus's clients send 9,223,309,901,257,974 seconds for "no bound", and every number from there on was taken for that. Any time in nanoseconds since April 1970 is greater, and so is `inf`.

**Fix.** Only that number and the greatest milliseconds of 64 bits, each within rounding and with either sign, open a range. The lists of series and labels read their bounds with the same function:
there a range in nanoseconds gave an empty list, and now gets 400. Exports and queries never had the exception.

**Test.** `TestOnlyTheSentinelsOfPrometheusOpenARange` in `internal/httpapi/prom`.
