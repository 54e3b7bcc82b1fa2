# Sums without a manifest pass for raw samples

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model). 94bc2de8 has it too, unless noted.

**How it showed.** `sluice export --step 1h --agg sum --format ndjson | sluice import -` saves the sums beside the samples that they came from, with exit status 0. So does a file that has lost its manifest, a pipe with `--unchecked`, and a response saved from the HTTP API.

**Cause.** Only the manifest, or the trailer of a `native` or `arrow` pipe, says that values are computed. See [the fixed part](an-export-of-sums-went-in-among-raw-samples.md).

**Fix.** None yet. The servers and `sluice reference` would have to write `computed` in their trailers too, since users compare those lines with each other.

**Test.** `TestComputedValuesWithoutAManifestStayOutToo` in `internal/dev/e2e/planners` is expected to fail.
