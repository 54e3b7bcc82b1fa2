Replaced by [Each shard is an ordered log](an-ordered-log.md).

# Digests by the minute

A replica that missed one minute of 700,000 series must be ready in five seconds, with a billion samples in its store.

| Digests kept for | What that minute costs | |
|---|---|---|
| Days and ranges of keys | Every range differs, and so does every series' chunk: 1.5 GB to fetch and unite | Not built |
| Minutes and ranges of keys | The minute alone, but cells for every range in every minute, with borders that all replicas share | Not built |
| **Minutes and days** | The minute alone | Each write is decoded once, which also validates it |

Ranges of keys need nothing stored. A sample's term is multiplied by an odd hash of its key, so a chunk's share of a digest follows from its summary, and a scan of the index
gives any range of keys at 0.2 µs a series. Adding the key's hash instead would not bind samples to keys, and mixing it into each term would need the samples.

Each head and segment keeps the digests of what it added. A repair also subtracts the value that it replaced, and logs that. So the store's digest is the plain sum of its layers',
and merging segments adds their cells without decoding a sample.

The price falls on a lone series with a sample each minute for decades: its cells take more disk than its chunks.
