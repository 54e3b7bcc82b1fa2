# Guards for a job that nobody watches

Three unattended jobs exited with 0 and did harm. A night whose senders had died after an hour had all its series, so `--min-series` passed. A second cluster's backup replaced the first one's only copy.
And a split job with a mistyped selector verified, since any one part may rightly be empty.

| Question | Options | Chosen |
|---|---|---|
| A short night | Compare with the night before; or a minimum of samples | `--min-samples`. The night before may be missing, or as short. A date that has not ended is refused outright, unless it is given as `today`. |
| A split job's minimum | For each part; or for the whole | The whole: parts are cut by bytes, so their samples differ. The plan carries it into each manifest, and `verify` is the first to see them all. |
| Another cluster's export | Refuse any earlier export; or only another cluster's | Only another's, since a job must be able to run twice. It fails at its first checkpoint, and not after hours. A manifest of the first release names no cluster, and is replaced as before. |
| Another query's export, as when one `--out` put 58 series in the place of 10,000 | Refuse any other query; or only what cannot be the same job on another day | The latter: selectors, steps, shards and zone. Ranges of time and the borders of parts move each night. A raw export's manifest has no zone, so two days that overlap stand for two zones. `--min-series` does not waive it, since a guard says nothing of what is replaced. |

`--estimate` read whole series, and a generated one has 5 billion samples in all time: 20 s for each probe. It now stops after a million samples, and assumes that the series goes on at the rate of the last half million: until now, or for a generated series until the end of the range.
