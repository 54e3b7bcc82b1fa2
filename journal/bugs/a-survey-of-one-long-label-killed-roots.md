# A survey of one series with a long label killed both roots

**Class:** crash. **State:** fixed.

**Found by** a model that tested exports to buckets.

**How it showed.** One series had a label of 29,000 bytes, and was exported with `--in-cluster`. The OS killed both roots of 64 MiB, one after the other. On a root of 2 GiB, four such jobs took 1,391 MiB.

**Cause.** The driver always asked for 1,024 slices, so that key was every border. The root encoded the answer in one piece, with 3 MiB reserved.

**Fix.** The root [writes one border at a time](../a-second-opinion.md#the-survey-that-killed-its-root), and reserves what it holds. Asking for fewer slices alone would have left the endpoint open to any client.

**Test.** `TestSmallServersExportTheLongestLabels` in `internal/dev/e2e/bucket`, and `TestASurveyHoldsNoMoreOfItsAnswerThanItReserves` in `internal/httpapi/export`.
