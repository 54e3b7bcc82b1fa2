# Sums without a manifest pass for raw samples

**Class:** wrong answer. **State:** open for earlier releases' steps that only fill gaps, and otherwise fixed.

**Found by** an independent tester (a model). 94bc2de8 has it too.

**How it showed.** `sluice export --step 1h --agg sum --format ndjson | sluice import -` saved the sums beside the samples that they came from, with exit status 0. So did a file that had lost its manifest, a pipe with `--unchecked`, and a response saved from the HTTP API.

**Cause.** Only the manifest, or the trailer of a `native` or `arrow` pipe, said that values are computed. See [the first fix](an-export-of-sums-went-in-among-raw-samples.md).

**Fix.** Clients, servers and workers [record it in the export](../../docs/formats.md#computed-values), and import looks there on each of its paths. A CSV export has no place for it, so without its manifest it needs `--as-raw` or a label. The printed trailers are as they were. What earlier releases wrote has no mark, so without its manifest it is [compared with the cluster](../what-a-header-leaves-out.md#exports-without-a-mark).

Two more faults were nearby. With `--unchecked`, a `--label` that the series already had passed for one of their own. And `sluice verify` printed another trailer for a `native` or `arrow` pipe than the export had.

**Test.** `TestComputedValuesWithoutAManifestStayOutToo` in `internal/dev/e2e/planners`, and `TestAPartInABucketSaysThatItsValuesAreComputed` in `internal/dev/e2e/bucket`. `TestComputedValuesOfTheLastReleaseStayOutToo`, `TestFineStepsOfTheLastReleaseStayOutToo` and `TestParquetOfTheLastReleaseNeedsNoManifestToStayOut`, beside the first, run the last release. `TestASteadySeriesIsCopiedPieceByPieceWithoutAFlag` guards raw exports. `TestStepsOfTheLastReleaseFillNoGap` is expected to fail.
