# Keys go to the client as differences

Headers and keys were 175 bytes a record: 7% of the nightly export on the wire, and most of an export of short series. Behind a link, bytes are time.
Little else is left to gain there, since the mix's samples are only 11% above the entropy of their noise.

| Option | Bytes a record | ns a record: root, client | Memory for each export |
|---|---|---|---|
| As they were | 175 | | |
| Keys without their shared prefix | 128 | not timed | none |
| zstd on whole frames | about 40 | not timed; it reads 14 times the input | an encoder and a second frame |
| zstd's fastest level on headers and keys alone | 30 | 275 and 89, without parting them from the chunks or joining them again | the same |
| **Differences from the record before, label by label** | 33 | 120 and 165, with moving the chunks | none |

The first four rows are from an earlier experiment. A shared prefix fails because the label that differs comes early, and equal ones follow it. Comparing label by label gets those too, and 8 of the 33 bytes that are left are the checksum, which nothing shortens.

A packed header is never longer than the plain one, so the root packs a frame in its own buffer, and reserves nothing: 200 slow readers cost no more than before. Each frame stands alone,
so each connection packs its own, side by side and outside the merge.

It is always on. Over loopback it gains nothing, and took 15% of the root's CPU and about as much of the client's, or 4 to 5% of a whole tree's. Most of that is moving the chunks and
missing the cache. Packing only when the link is the limit would save that, at the price of one more tuning mechanism, and was not built.
