# The leader compares samples, and logs its verdict

## The problem

The log held requests. Each replica found their outcome when it applied them, on one goroutine, with about five reads for each sealed sample. That had four costs.

- A late or repeated sample cost 3 to 50 times a live one. VictoriaMetrics, which compares nothing as it takes a write, took repeats 25 times as fast.
- Live samples stood in the same queue. Beside a twin that was 30 minutes late, a live sender got 16,000 to 19,000 of its 31,700 samples a second.
- Repeats counted towards the bound on replay, so fewer than a million forced a seal. The next retries then found their samples in a file, at five times the cost.
- An entry that met damage on all three replicas stopped the shard, since it was too late to refuse it.

## The design

The leader compares a call with its store on the call's goroutine. When it appends the call, it rechecks it against the entries that the store had not applied when the comparison began.
The entry holds only what is accepted, and its keys are known to be new, so applying it reads no file. Package `verdict` has the argument.

| Choice | Alternative | Why |
|---|---|---|
| The leader rechecks | The entry names the index at which it was compared, and each replica checks the later ones | A follower may have sealed those, and so may any replica that replays. Applying would read files again. |
| A sample that meets a pending one is taken out in place | Compare the call again | Twins in step spread over eight servers, so every call meets every other. Each round would admit one call. |
| A table of time bounds for each pending series and day, and an exact index only once two overlap | Index every pending sample | Twins in step pay for the index, and spend 22% of all CPU on the recheck. Live writes spend 2.5 to 5%. |
| An edit or a cutoff makes stale only the verdicts in its times | All verdicts | A running `import --replace` would make every live call go round twice. A stale writer also gets a turn, for which edits wait. |
| Two verdicts that both bring a key: the second is stale | Predict the number | It costs one more round, and only when a series is new. |
| An ordinary call defers what needs a file, and the server sends that in a second queue | One call with a time limit | A server gathers a twin's samples into the same call as live ones. The limit would be their delay. |
| Only the deferred items are sent again | The rest of the request from the first one on | A deletion may come between the two calls, and the second would undo it. |
| A shard of version 4 logs the verdict as a plain write | Two paths in the leader | Only one byte differs. Each store compares such an entry with the same code, and finds nothing to refuse. |

A replacement is still logged in the old form, so applying one may read the table of series.

## Figures

One shard of 1.9 million series, with a root and three replicas on four cores of a virtual AMD EPYC whose other cores were busy. 128 senders, no TLS, and the series in another order each minute.
CPU of all nodes for one sample, in µs: the median and the range of three runs. All six runs ended with the same count and checksum.

| Sample | fd531f7c | Now | Million a second, then and now |
|---|---|---|---|
| Live, without seal or merge | 1.14 (0.97 to 1.19) | 1.16 (1.14 to 1.23) | 2.9, 2.3 |
| Of a new series | 41 (37 to 42) | 24 (23 to 24) | 0.11, 0.17 |
| Repeated, in the memtable | 3.2 (3.1 to 3.4) | 0.69 (0.69 to 0.78) | 0.95, 4.0 |
| Late, in the memtable | 6.0 (5.5 to 6.3) | 2.0 (1.7 to 2.1) | 0.48, 1.4 |
| Sealed, half repeated and half late, while the indexes are built | 89 (62 to 90) | 5.6 (5.6 to 6.0) | 0.04, 0.47 |
| Repeated, sealed | 55 (37 to 59) | 3.3 (2.9 to 3.5) | 0.06, 0.85 |
| Late, sealed | 61 (46 to 64) | 5.5 (4.8 to 5.8) | 0.05, 0.57 |
| Repeated, from a cold disk | 99 (97 to 117) | 5.4 (4.9 to 6.4) | 0.02, 0.42 |

"Now" includes the new memtable and parser. On 32 idle cores, sealed repeats ran at 1.5 million a second through one root.
There a live request's median was 4.4 ms alone, 11 to 15 ms beside a twin with 50 senders, and 39 ms beside as many live ones.
The live sender of the second point above now gets 31,500 samples a second, and its twin 146,500 (one run).

**Live samples did not get cheaper in this test,** which leaves out the seals and merges. Comparing takes 9.5% of their CPU, and the recheck 2.5% with 14 senders and 4.7% with 128.

The floor of an exact sealed repeat is one cached `pread`, about 1.3 µs here, on top of the 0.7 µs of any repeat. Mapping the files would go below that, and was not tried: a damaged disk would become a signal.

| Change, by `BenchmarkLate` on one store, one run each | CPU for a sample, µs |
|---|---|
| A locator leads from a series' number to its chunk: 12 bytes a series, and one read for five | 2.4 to 2.6 |
| Beside a tombstone, a bit remembers that none picks the series, so that its key is read once | 7.4 the first time, and then 2.6 |
| Those bits are set by one pass over the table | 3.1 the first time |

With single samples shuffled over 400 days and 18 MiB, one store went from 12.4 to 7.7 µs. A backfill went from 24 to 26 ns, and its repeat from 57 to 49.

## What failed

- **Reading ahead without the applier's indexes.** An earlier trial lost 60% of live throughput, since the newest times and the empty days belonged to the applying goroutine. They now have a lock that no read holds.
- **Making slow comparisons stale once the pending entries outgrow their memory.** With reads of 100 ms beside 1,000 live series a second, the shard confirmed 80 repeats a minute where 200 were required. A verdict now keeps the times of the entries that it has missed, and live ones never meet old samples.
- **A compact array of newest times beside the leader's memtable.** Loading the memtable's lines is 6% of a live sample's profile, so this looked like a sure gain. All nodes' CPU stayed at 3.6 to 3.7 times the root's in seven runs.
  Presumably applying then takes the miss that the comparison had taken for it. The commit is "Keep a leader's newest times beside its memtable".
- **Loading the recheck's table ahead** took its share only from 5.8 to 5.5%. It stayed. A bitmap by series number in front of that table was not tried.
- **Leaving one core free of comparisons** took a live request's median beside a twin from 33 and 35 ms to 30, on four cores that all nodes shared. That is within the noise. It stayed, for nodes that have their cores alone, but was not measured there.

One trap was found by reasoning: a pending sample that an edit has since taken must not make a later write a repeat. So an edit ends a stretch of pending entries, and a verdict that has seen the edit passes over the stretch.

## Tests

`TestModelOfVerdicts` lets the log go on between the reads of a comparison, and `TestModelCatchesMutants` breaks 18 rules. The shard's simulation has the move `contend`, and six mutants for verdicts.
Its judge now also demands that a refused sample's place holds some value. That is what catches a conflict which is told before its commit.
