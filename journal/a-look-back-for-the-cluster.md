# A look-back for the cluster, and meters that move

**The problem.** A model followed the manual as a planner would, with meters that report every 15 minutes. `/api/v1/query` gave a feeder's day as 611 kWh for 1,833, with no warning, and the page plotted under half the load. That is Prometheus's answer with its look-back of 5 minutes. Only exports warned.
With the manual's `--lookback 16m`, another error came. Five of ten meters changed feeder, and the day's peak was 150 kW for 100: both series of a meter count until the old one's last reading ages out.

## The look-back

| Option | Outcome |
|---|---|
| Derive it from each series' interval, as VictoriaMetrics does | It gave 1,832 with no setting. Not built: answers would differ from Prometheus's, and depend on the range that was read. |
| Refuse a query whose series are too sparse | Not built: it would break dashboards that work with Prometheus. |
| **Warn in queries too** | Built. A short query then reads the last hour. An instant sum of 10,000 generated series took 14.8 to 16.3 ms, against 12.7 to 13.6; one series took 3 ms either way (medians of three alternating runs, 4 shards on a shared machine of 32 cores). |
| **A default in the topology** | Built, for every route. |
| **The page asks again** | Built. The answer gives the interval as a number, and the page adds a minute, up to three times. |

A default on the server alone would let one export mix two look-backs, while roots restart with a new setting, and its manifest would not say which it had. So the clients ask once, at Prometheus's `/api/v1/status/flags`, and then state the look-back in every request.
A plan or a manifest without one still means 5 minutes, as those of earlier releases do.

## Meters that move

Nothing tells Sluice that two series are one meter, so the recipe must. Each time is one run, for a day of 50,000 generated meters at each minute, on 4 shards on that machine.

| Recipe | Each meter's minutes | Each feeder's peak | |
|---|---|---|---|
| The plain selector | 0.7 s | 1.3 s | Right only if no meter moves, or a staleness marker ends the old series. |
| `and topk by (device, phase) (1, timestamp(kw))` | 10 s | 25 s | Copied to data without those labels, it keeps one meter in all, in silence. |
| **`and topk without (feeder) (1, timestamp(kw))`** | 10 s | 19 s | Chosen. A label that is forgotten only brings the old error back. |

Checking only the meters that have moved is right and fast, but takes three commands. With 100 of the 50,000 named as moved, listing took 0.7 s, their export 0.15 s, and that of the rest 0.7 s; the one query took 12.9 s, and 30 s with `--parallel 8` (one run each, on a busy machine).

The join takes every point to the root, so a fleet of many millions must use the markers. A meter's series may lie on different shards, so no leaf can decide alone.
