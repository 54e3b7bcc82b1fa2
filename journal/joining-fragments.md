# Joining fragments without decoding them

A day that arrives a minute at a time does not fit in memory, so it is sealed in parts, at moments that differ between replicas. Yet replicas must give the same pieces, or
a leaf has to fetch and decode both. And a fresh day may cost at most 1.5 times the CPU of a sealed one, which leaves about 3 ns a sample.

| Option | Cost | |
|---|---|---|
| Send the parts as they are | Replicas disagree on nearly every piece | Not built |
| Cut every series at fixed borders of 4 hours | A header and key of 176 bytes for each 370 bytes of samples, on every export | Not built |
| Decode the parts, and encode the day anew | 12.8 µs a series | `piece.Compact`, which sealing and merging use |
| **Add the parts' summaries, and send their chunks end to end** | **3.6 µs a series** | `piece.Joined` |

Both figures are from `BenchmarkLive` with 20,000 series in four segments and a head, run side by side on a loaded machine; the scan's form is one constant in `scan.go`. A sealed day takes 0.9 µs.

A summary is a sum, and no sample is stored twice, so the summary of a piece does not depend on how it is split. The leaf compares only summaries. The decoder takes
several chunks in a row, so nothing else had to know. On the wire a fresh day took 1.71 bytes a sample, against 1.68.

What is left is mostly the head's plain tail of up to 63 samples, which is cold in the cache and is encoded for each scan. A piece is still decoded when the range or a
repair cuts through a fragment.
