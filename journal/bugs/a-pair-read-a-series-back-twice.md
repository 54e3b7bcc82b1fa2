# With the manual's settings for a pair, Prometheus counted a series twice

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested PromQL independently.

**How it showed.** A Prometheus with the external label `replica` and `remote_read` scraped `grid_kw{meter="m1"} 10` and `grid_kw{meter="m1",phase="a"} 1`. It gave the sum as 21. A function such as `last_over_time` fails instead, with `vector cannot contain metrics with the same labelset`.

**Cause.** Sluice sorts by all labels, so `{meter, phase, replica}` comes before `{meter, replica}`. Prometheus removes its external labels and does not sort again, and its merge with the local series then yields one twice.

**Fix.** The manual names the label `_replica`, which sorts before a series' own, and says so of every external label. Sluice cannot mend the order itself: the request does not say which of its matchers
Prometheus has added and will remove, and for any other the present order is the right one.

So Sluice now fails a read by Prometheus where two neighbours would change places without the labels that it may remove. Prometheus then answers from its own data, with a warning. Those labels are the ones that the URL lists in `external_labels`.
Without a list they are the equality matchers at the selector's end, where Prometheus appends its own. To take every equality matcher would have refused `kw{site="s"}` for servers whose settings are right. Only a selector without a metric's name can still be refused in vain, and the list ends that.
Sorting by the other labels instead would hold a whole run of series, since the one that must come first arrives last.

**Test.** `TestSendersPrometheusReadsBackATotalBesideItsPhaseOnce` and `TestPrometheusReadsASeriesBackOnceWhateverItsExternalLabel` in `internal/dev/e2e/prometheus`, which run Prometheus with the manual's settings.
