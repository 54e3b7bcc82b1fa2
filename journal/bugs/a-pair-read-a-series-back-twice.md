# With the manual's settings for a pair, Prometheus counted a series twice

**Class:** wrong answer. **State:** open. It is fixed for the manual's settings.

**Found by** a model that tested PromQL independently.

**How it showed.** A Prometheus with the external label `replica` and `remote_read` scraped `grid_kw{meter="m1"} 10` and `grid_kw{meter="m1",phase="a"} 1`. It gave the sum as 21. A function such as `last_over_time` fails instead, with `vector cannot contain metrics with the same labelset`.

**Cause.** Sluice sorts by all labels, so `{meter, phase, replica}` comes before `{meter, replica}`. Prometheus removes its external labels and does not sort again, and its merge with the local series then yields one twice.

**Fix.** The manual names the label `_replica`, which sorts before a series' own, and says so of every external label. Sluice cannot mend the order itself: the request does not say which of its matchers
Prometheus has added and will remove, and for any other the present order is the right one. So a server that keeps the old name is still wrong.

**Test.** `TestSendersPrometheusReadsBackATotalBesideItsPhaseOnce` in `internal/dev/e2e/prometheus`, which takes its settings from the manual. `TestPrometheusReadsASeriesBackOnceWhateverItsExternalLabel` is expected to fail.
