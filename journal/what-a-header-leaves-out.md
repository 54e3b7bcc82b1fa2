# What a header leaves out

## The problem

An independent tester (a model) merged two tables, and with `--replace` overwrote one by the other, in eight ways. Each used text that import read and then dropped: the name of the time's column, of an empty column or of numbered periods, or a row of units. Earlier fixes had each added one kind of text to a list of what matters, so the next kind was always open.

## No rule can both take every feed and merge none

Import `date,kWh_1` into one empty cluster, and `date,kvarh_1` with the same cells into another. A command that works must keep its series, so both clusters now hold the same bytes. Give both the next day's `date,kWh_1`. It belongs to the saved series in the first and not in the second, and file, flags and cluster are equal. So import must ask both, or believe both, unless the first import had recorded more.

| Option | Result |
|---|---|
| Save the text as a label | Commands that work would write other series, in silence. |
| Record the header in a series of its own | An export of `*` would have samples that nobody imported, and retention would delete the record. |
| Record it in the cluster's map | It grows with the number of feeds, is not in backups, and says nothing of what earlier releases saved. Not built. |
| Ask about all dropped text | `ts,kw` would need a flag from its second day on. |
| **Ask unless the text is known to say nothing** | Built. |

The list is now of what does *not* matter (`mapping/unsaved.go`). Each cell of a header is saved in the series, or named by a flag or the mapping, or made of plain words such as `interval_start`. Any other goes the way of a title: the first file passes with a note, and a later one stops with a command for each meaning. A word that the list lacks costs a question, and no longer a wrong answer.

## The price, and what is believed

None of the 1,292 recorded tables gives other samples, or is refused as a first file. A feed's second file needs a flag if it has an unusual name for the time, an empty column with an unknown name, a unit that its column's name lacks, or columns like `kWh_1` with no label that says `kwh`.

`--label __name__=power` on a lone column `kw` was at first believed for new samples, so that a nightly job with it would keep working. By the argument above, the same flag on `kvar` was then believed too, and [the two merged](bugs/kw-and-kvar-merged-under-one-name.md). Now a feed's second file asks, unless the name has the column's word, as `power_kw` has, or a flag names the column. A table of units for each quantity was considered, and fails on `kw` followed by `mw`. A record on the client's disk would be missing in every container. An empty column beside two or more columns of meters, as in `time,Oslo,Bergen,Bodø`, is taken for a silent meter.

The first list had `p` and `q` as plain words for periods and quarters, and ignored signs. The tester pointed out that on a grid those are active and reactive power, and that `kWh+` is not `kWh-`. Both now count.

A first draft asked about empty columns in Parquet too. A test with an all-null partition showed that typed files have no remarks in their headers.

## Exports without a mark

Release 94bc2de8 wrote hourly sums in the same bytes as a raw export of a meter that had reported those values on the hour. So no rule can tell them apart by the file. But sums do harm only beside the samples that they came from, and those are in the cluster.

The first idea was to refuse an unmarked export if the cluster has other samples of its series in its range. That would stop raw exports that fill gaps, and miss a lone sum, whose range is one instant. What was built (`importer/stepcheck.go`) uses that computed values lie on steps. It finds the coarsest grid of all the export's times, and refuses if a series has a saved sample off that grid, within a step of the series' range, unless the cluster has all of the series' values already. Raw samples with uneven milliseconds need no query at all, and an empty target needs one listing.

I had thought an export harmless if all the saved samples lie on its steps, since other values would conflict. The tester showed that it is not: `--step 1m --lookback 16m` over readings on the quarter hour turned 96 samples into 1,440. Steps of a second or less were not checked at all. Nor was Parquet, the default format, which without its manifest comes in only by `--unchecked` or as a lone part.

| Option | Result |
|---|---|
| Mark raw exports too, and refuse whatever has no mark | It leaves no doubt. But in `ndjson` the mark would change every line or the trailer, which users' scripts compare with `sluice reference`. And each raw pipe from an earlier release would need a flag. |
| Refuse any unmarked export that adds to a saved series | A pipe that was interrupted could not simply be run again. |
| Refuse if one series only repeats its saved samples | Any idle meter would stop a raw export that fills a gap. |
| Refuse if all that the export adds are such repeats | Built, and broken by the tester within minutes. One reading deleted since the export let all of it in, and the second day of a steady breaker was refused. |
| Refuse if most intervals between saved samples are filled with repeats | Built second, and blind to steps that fill only a few gaps. A step without `--agg` is by definition the sample before it, so fine steps fill nearly every interval. A raw export fills few, and a later day none. |
| **Refuse if at least half of the stretches that it adds only repeat the value before** | Built. Steps repeat in every gap, however few there are, and raw samples only for an idle meter. An export that shares no time with the cluster, such as the next day, passes. |

The price is a second reading of an export without a manifest, if the cluster has samples in its range. A raw export needs `--as-raw` if it overlaps the saved samples and adds mostly steady stretches to series that change elsewhere, if it has a single time within a day of other saved samples, or if the token cannot read. In the first two cases, some query gives the very same bytes.

The comparison covers every input that spells out its series, also a table with a column `labels`, and also with `--unchecked`. Its first version [refused ordinary pieces and corrections](bugs/import-refused-ordinary-pieces-and-corrections.md), so input that shows no sign of being an export now needs stronger evidence. It is still an inference from the cluster: steps pass if the cluster has no sample in their range, even if they repeat its last one before that, as the next day of a steady series does. So does a table from which somebody has removed the column `labels`, since nothing then tells it from a feed's. Only the first option ends the former, and it needs a new version of the `ndjson` format.

## What the later checks cost

Each import had two million samples of 2,000 series, which a cluster of two shards already held. The two builds ran in turn, three times, on a machine that was shared and overloaded. So only large differences mean anything.

| Import | cb4f9845 | With the checks |
|---|---|---|
| An ordinary table | 1.9, 2.6 and 3.8 s | 2.1, 2.3 and 2.3 s |
| A table with a column `labels`, which is now compared for steps | 2.0, 3.0 and 2.5 s | 3.2, 4.6 and 2.4 s |
| `--replace`, with a corrected reading in each series | 1.7, 3.8 and 3.0 s | 3.0, 3.4 and 2.8 s |
| `--replace --new-series`, which was not compared at all | 1.9, 1.9 and 2.2 s | 3.4, 3.7 and 2.9 s |
