Replaced by [A root that keeps only items](a-root-that-keeps-only-items.md) in decoding and in the memory of a request. The rest holds.

# IDs in place of keys

A live sample is 10 bytes, and its key about 150. At Kestrel's 25 million samples a second, keys alone would be 3.75 GB/s to the leaders. So a write names a series
by a 128-bit hash, and an item with one sample takes 32 bytes.

## The hash

Two keys with one ID would be stored as one series, and labels come from outside. One core, a key of 157 bytes:

| Function | Time | Verdict |
|---|---|---|
| XXH3-128 with a seed | 13 ns | It makes no claim against chosen inputs, so a sender could write into another's series. |
| **SipHash-2-4, 128 bits** | 67 ns | Kept: a keyed function made for this, in plain Go. |
| HighwayHash-128 | 79 ns | Faster only on long inputs. |
| SHA-256 | 183 ns | Needs no secret, but would add a fifth to a receiver's cost. |

The key comes from the cluster's random id. A series' shard is still XXH64 of its key, so nothing moves in the upgrade.

## When a key travels

| Option | Verdict |
|---|---|
| The receiver remembers which series each shard knows | 1.5 billion entries on every receiver, and wrong after a deletion. |
| The leader saves what it knows, and asks for the other keys | A request with one new series would wait for two rounds of syncs, and with churn many requests have one. |
| **The leader appends nothing, and lists the items whose keys it needs** | Kept. It costs a round trip without a sync, and no state. |

The second attempt holds the same requests as the first. If it also took in requests that had arrived since, those could bring new series each time, and it might never finish.
Where a series' samples take more bytes than its key, the key is sent with the first attempt. That is backfill, whose series are often new, and where sending the samples twice would cost more.

## Decoding

The receiver must still build every key, to hash it. That took 280 to 380 ns for 8 labels in remote write 1.0, most of it in a general field scanner and in a loop that
looked at each byte for escapes. Labels are now kept as offsets, copied whole, and the finished key is searched twice for the two bytes that need escaping: 190 to 240 ns
(`BenchmarkDecoder`, three runs in turn on a shared machine). Copying short texts by moves of a fixed size gained nothing that we could measure, and was dropped.

A request spends most of its life waiting for its shards, so its memory then sets how many a server can hold. Keys and samples now share one arena, and the
decompressed message is freed before the wait. A request of 2,000 samples holds about 1 MiB, where it held 6.3 at 800 shards.
