# Sums without a manifest pass for raw samples

**Class:** wrong answer. **State:** open for unmarked steps that share no time with any saved sample or never change, and otherwise fixed.

**Found by** an independent tester (a model). 94bc2de8 has it too.

**How it showed.** `sluice export --step 1h --agg sum --format ndjson | sluice import -` saved the sums beside the samples that they came from, with exit status 0. So did a file that had lost its manifest, a pipe with `--unchecked`, and a response saved from the HTTP API.

**Cause.** Only the manifest, or the trailer of a `native` or `arrow` pipe, said that values are computed. See [the first fix](an-export-of-sums-went-in-among-raw-samples.md).

**Fix.** Clients, servers and workers [record it in the export](../../docs/formats.md#computed-values), and import looks there on each of its paths. A CSV export has no place for it, so without its manifest it needs `--as-raw` or a label. The printed trailers are as they were. What earlier releases wrote has no mark, so without its manifest it is [compared with the cluster](../what-a-header-leaves-out.md#exports-without-a-mark).

Two more faults were nearby. With `--unchecked`, a `--label` that the series already had passed for one of their own. And `sluice verify` printed another trailer for a `native` or `arrow` pipe than the export had.

That first fix left four ways open, which two more testers (models) found in cb4f9845. Steps as long as the readings' interval filled their gaps. `--unchecked` skipped the comparison, and so did a token that may not read. And a CSV or Parquet export that a spreadsheet or DuckDB had saved again was an ordinary table: a day's 30 kWh became 60. Now every input that spells out its series and has no manifest or mark is compared, in any order of rows, and a comparison that cannot be made refuses.

A fourth tester (a model) then got two more kinds in. Months in a zone with summer time have only whole hours in common, so readings on the hour were not between them. Steps of a second were not asked about samples between them at all. A saved sample now also counts if it is nearer to a step than the steps are to each other, and at any length of step. The same tester showed that the second fix [refused ordinary input](import-refused-ordinary-pieces-and-corrections.md).

**Test.** `TestComputedValuesWithoutAManifestStayOutToo` in `internal/dev/e2e/planners`, and `TestAPartInABucketSaysThatItsValuesAreComputed` in `internal/dev/e2e/bucket`. `TestComputedValuesOfTheLastReleaseStayOutToo`, `TestFineStepsOfTheLastReleaseStayOutToo` and `TestParquetOfTheLastReleaseNeedsNoManifestToStayOut`, beside the first, run the last release. `TestASteadySeriesIsCopiedPieceByPieceWithoutAFlag` guards raw exports. The later ways have `TestCalendarStepsAndSecondsStayOut`, `TestStepsOfTheLastReleaseFillNoGap` and `TestComputedValuesStayOutAfterAnotherProgramHasSavedThem` there, and `TestATokenThatCannotReadLetsNoUnmarkedExportPass` in `internal/dev/e2e/teams`. `TestStepsOfTheLastReleaseThatOnlyLookBackStayOut` is expected to fail: its steps have the same bytes as the next piece of a steady series.
