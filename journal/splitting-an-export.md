Replaced by [Plans in one pass](plans-in-one-pass.md) in how ranges are weighed and estimates are sampled: each now reads one [thinned stream](../docs/formats.md#other-paths) in place of many probes, and `--parallel` cuts by work. The rest holds.

# Borders for parallel exports, and estimates

`--parallel` and `--part` need key ranges with about equal shares, on labels that are heavily skewed, without reading anything twice.

| Option | Verdict |
|---|---|
| Cut by label values | One value can hold most of the series. |
| Split by shard | Balanced for free, but the parts are not ranges of the order, so their checksums don't join. |
| Many small ranges, handed out as clients finish | Each range opens a stream on every node, and machines would need a coordinator. |
| **Quantiles of a sample of the keys** | Series are placed by hash, so a few shards are a uniform sample. |

A survey lists one key in 64 of up to eight shards, and asks again more densely if that gives under 250 keys a part. The root keeps 1 MiB of them
at most. On a busy machine, with one key in 32, it took 58 ms for shards with 83,000 generated matches each, and 100 to 120 ms for 250,000: the generator visits
every match. In the test, four parts of 300,000 skewed series are each within 10% of their share, with a tenth of the series written after the plan.

Borders affect only balance. Any keys at all cut the order into ranges that join exactly, so the one thing that must hold is that all clients use the
same ones. Hence a plan file, made once, that also fixes the query: `--day yesterday` on eight machines around midnight would not.

## A sample that the store already knows

The store too used to visit every match, which was a tenth of an export with `--parallel`. Picking by position in the index would be cheaper, but replicas have
different segments and must confirm each other's listing. So the sample stays a matter of the key's hash, and its series get a hidden label, in the postings and in a head's signatures.

On 8 cores with 2 shards, for ten parts, timed with the start of `curl` (about 5 ms). Builds took turns, for 15 surveys or more each:

| Stored series | Before, ms | After | Storage's CPU before, ms | After |
|---|---|---|---|---|
| 500,000 | 45 (42 to 48) | 20 (19 to 22) | 140 | 38 |
| 1,000,000 | 84 (77 to 91) | 33 (30 to 44) | 277 | 76 |

Going from one key in 32 to one in 64 saved the store next to nothing, against our guess: at either rate it reads much of the index, and that is what is left. It halves the keys
that the tree carries. A still thinner sample would send more surveys into a second, unaided round.

## Bytes, not series

We had assumed that equal numbers of series make equal parts. On separate machines, eight such parts of the nightly export had 4.3 to 24.5 GB
and took 15 to 60 s: the order begins with the metric's name, and full floats take many times the bytes of a breaker's state.

| Option | Verdict |
|---|---|
| Stream the sampled series whole, and weigh them at the root | A year of 8,000 series is gigabytes. |
| Sizes in the key listing | Storage would have to read or generate every listed series, and the wire would change. |
| **Cut 64 slices a part, and fetch the start of each** | The estimator's probe does that already, and its cost is bounded. The plan takes 2.7 s, not 0.1 s. |

The parts now have 8.3 to 9.5 GB, and 0.9 to 6.8 million series. `--parallel` still cuts by series, so that it starts at once: its ranges share one link and one
client's cores.

## Estimates

The first estimator fetched 640 single series from all over the order. It put Parquet at 6.6 bytes a sample, where the export took 3.05: a real row
group holds neighbours, which are alike and share a dictionary. It now encodes one block from the start of each of 48 equal ranges, and gave 3.08.

## One file from several ranges

Ranges cannot be written into one file side by side, as their sizes are unknown. Each gets a file of its own, and they are appended to the first
at the end, one checkpoint each, so the disk never holds the export twice. Parquet needs none of this, which is one more reason to prefer it.
