# Writes and small queries slow down beside many exporting servers

**Class:** promise. **State:** open.

**Found by** the model that ran [the night in a bucket](../the-night-in-a-bucket.md).

**How it shows.** Beside an in-cluster export on 800 crowded shards, writes fell from 16 to 9 million samples a second, and a small query went from 63 to 571 ms.
[The bound on the bytes in flight](../a-bound-on-the-bytes-in-flight.md) gave the writes their rate back, but that query still takes two to three times as long. In the simulation, where cores are the limit,
others take 1.6 times as long beside one exporting server, 2.5 beside 8, and 4.8 beside 64. The aim is 1.75. A scan that finds little is not held back at all, and the probes that set the bound do not pass the queues of disks.

**Cause.** Each server's target for the delay rises as its bound falls, so that servers share a queue evenly. Many servers with small bounds then tolerate a long queue together.

**Fix.** None. A target that stops rising gave 2.0 to 2.3, but only at the least bound, where the night would take half an hour. The servers would need one budget among them.

**Test.** `TestWritesComeFirstBesideManyExportingServers` in `internal/link/inflight`, which is expected to fail.
