# A root that keeps only items

On [the real night](the-real-night.md), writes took 76 of 200 cores, and needed 16 roots because one of 2 GiB held only 850 requests. A request of 2,000 samples waits half a second for its shards, and all that time it held 1.1 MiB:
every key, a header for each series, and a *part* for each of the 734 shards that it touched. What it still had to send was 64 KB. Of a root's CPU, 30% built keys in an arena, 17% walked that arena again, 14% gathered parts, and 17% was Go's runtime. Most of it was walking cold memory.

Now the decoder hands over one series at a time, and the splitter makes its *item*, the hash and samples that go to the leader, while the key is in the first-level cache. The request keeps its items, sorted by shard, and its compressed body.

## When a leader asks for a key

A leader that does not know a hash asks for the series' key, which the request no longer holds.

| Option | Verdict |
|---|---|
| Always keep the keys | 450 KB a request, for the 4% of requests that have a new series when 3% of the series change in a day. |
| Decode the body again for each call that asks | When every series is new, 734 decodings a request. |
| Let the request wait for memory, and send those items in a second round | A second period for 4% of the requests doubles the 99th percentile, and requests that all wait to grow can deadlock. |
| Set aside a quota for the keys that might be needed | Safe, but the root would again hold only about 2,000 requests. |
| **Decode once more, on the first call that asks. Keep the keys from the start while over half of the requests need them.** | Kept. A server that has just started expects new series. |

If there is no memory for the second decoding, that one request gets 503 and the server starts keeping keys. The call goes on with the others.

## What a queue holds

A prototype had no queues: one sweep went round the shards, and collected each one's items from every request. It took half the CPU. But it handled no failures, and a request of one sample would have been visited for all 800 shards.
So each shard still has its queue, but of 16-byte spans into the requests' items, and one lock covers all queues. A request that fails does not visit them: it clears one pointer, and calls skip its spans.
Queueing, gathering and counting spans still take about a tenth of a root's CPU, which the sweep would mostly save.

## Step by step

`BenchmarkLiveWrites`: 800 senders and 800 pretended leaders, without sockets or TLS, on a busy machine with AVX-512. Each is one run beside commit a9136c6, which took 0.90 to 0.99 µs a sample and reserved 898 MB.

| After | CPU, as a share of that commit's |
|---|---|
| One pass, and spans | 0.83 |
| SipHash of 16 keys at once, labels copied in moves of a fixed size, and spans prefetched | 0.72 |
| Samples passed by pointer, and the check for escapes made on the message and not on the fresh key | 0.64 |
| Moves of 16 bytes. Go compiles a copy of a 32-byte array between slices into a call, which we had not expected. | 0.59 |
| The shard's hash in the same vectors, and pooled buffers for calls | 0.52, and 219 MB |

The first step gained far less than the prototype's 0.7 had promised. The work on each key, and not the parts, was most of what remained.

## With real processes

One root of 2 GiB and 800 shards with TLS, on one 32-core AMD EPYC without AVX-512. Senders kept a fixed rate over 3 million series, and every sample was read back. Medians of three runs in turn:

| Million samples a second, and senders | | Commit a9136c6 | Commit c916cc3 | Ratio |
|---|---|---|---|---|
| 3.125 and 1,500, an eighth of Kestrel's | Rate kept | 84% | 100% | |
| | Wait, 99th percentile | 4.3 s, and rising | 0.57 s | |
| | Root's CPU a sample | 2.10 µs | 1.13 µs | 0.54 |
| | All nodes' | 4.6 µs | 3.4 µs | 0.73 |
| | Root's reserved memory | 996 MB, all that it had | 401 MB | |
| 1.55 and 750, which both keep up with | Root's CPU a sample | 1.70 µs | 1.27 µs | 0.75 |
| | All nodes' | 5.1 µs | 4.8 µs | 0.93 |
| | Root's reserved memory | 490 MB | 116 MB | 0.24 |
| | Root's peak resident memory, since its start | 1,071 MiB | 603 MiB | 0.56 |

**The aims were half the CPU at the root and 0.7 on all nodes, and both are missed.** About 0.45 of a core goes into 1,780 calls a second at any rate, mostly in the kernel. Calling eight shards at the same moment, to wake fewer threads, changed nothing (1.59 against 1.60 µs on 64 shards).
At the full rate the root's profile has the decoder at 20%, hashing at 13% without its vectors, Snappy at 10%, system calls at 7%, and spans at 10%. Resident memory includes 2,400 links, the senders' connections and the collector's slack, none of which shrank.

Part of the gain at the full rate is that senders keep their connections. Beyond about 1,050 they had to make a TLS handshake for each request. The ledger now pays for such a connection between requests too, until it has been idle for 5 s or memory runs short.

## The replicas

Applying has no one hot spot. In a day of 37,500 series, 37% of it folds each series' newest samples, its *tail*, into chunks, 23% waits for two cache misses a sample, 14% appends, and 9% reads the command.

| Tried, on six shards of real processes side by side | CPU of the storage nodes |
|---|---|
| Varints a word at a time in commands and tails, and no second full parse of an item | 0.97. Kept, except for reading a tail, which got slower. |
| That, and prefetch instructions eight series ahead in place of loads in groups of 64 | 1.01. Dropped: the prefetching took 13% where the loads take 8%. |

A memtable that only appends took 0.3 of the time in a prototype with these 37,500 series, and 0.75 to 1.2 with a Kestrel node's 1.9 million. It would meet the aim on a small stand-in fleet and help no real one, so we did not build it.

A full node got no slower. With 1.9 million series, `BenchmarkLive` took 338, 326 and 433 ns a live sample, beside 380, 358 and 477 on commit a9136c6. A new series cost the same within 6%.
