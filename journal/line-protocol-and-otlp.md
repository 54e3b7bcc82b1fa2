# Line protocol and OTLP

**Problem.** Gateways speak InfluxDB's line protocol or OTLP, and got 404. Telegraf's route by remote write did 100 to 170 metrics a second, and the relay through vmagent turned text into zeros.
Both protocols had to share remote write's memory budget and meaning of success. The aim was twice VictoriaMetrics's speed.

## Reserving memory for gzip

A request queues once, for all its memory, so it must know its decompressed size first. Snappy states that in its first bytes. Gzip states it in its last, and Telegraf's first API does not even announce the body's length.

| Option | Verdict |
|---|---|
| Reserve the limit | 128 MiB for each request. |
| Decompress while reserving more | Requests that hold memory would wait for one another. |
| Decompress twice, first only to count | Inflating is 7% of the root's time for lines, and 16% for OTLP. |
| **Read the whole body, and believe its trailer** | Chosen. A body of several members states too little, which shows when its buffer is full. Only then is it counted, and queued again. |

## What the libraries do, and what they do not

- **InfluxData's parser** defines what a line means. Given a whole message, it quotes a bad token of any length in its error, and an unclosed quote takes all later lines with it. So it gets one line at a time, of at most 256 KiB.
- **OTLP's generated types** make a struct of over 100 bytes from the two bytes of an empty point, so no reservation could cover them. We walk the message in place, as for remote write. The names come from Prometheus's `otlptranslator`,
  and a test compares 2,000 random requests with Prometheus's own converter, in both encodings.
- **JSON** is rewritten as protobuf by the protocol's descriptors, which takes at most five times its size. So there is one decoder. It costs ten times as much CPU as protobuf, and we did not tune it.

32 senders of hostile shapes at once, such as 200 MiB of newlines or half a million empty points, took a root of 64 MiB to 44 MiB.

## Choices of meaning

[A later entry](labels-that-tell-senders-apart.md) replaces the first two of these.

- **A tag `db` beats the parameter.** Telegraf's PostgreSQL input has such a tag, and its databases would otherwise merge.
- **`device.id` labels every series,** although its namespace is OpenTelemetry's. It is the obvious name for a meter.
- **A sample from the future is saved and counted.** Prometheus refuses it, but planners store forecasts.
- **`target_info` has only two samples if its points lie far apart.** By Prometheus's rule, one clock in 1970 makes 12 million.

## Speed

The decoders alone, in ns a sample, for three turns. A line has six tags and three fields, and a point six attributes.

| | Turns |
|---|---|
| Lines, all through the parser | 642, 701, 538 |
| With a shorter way for plain lines | 321, 323, 223 |
| Keeping the last line's order of tags, and checking a whole key for escapes at once | 283, 297, 269: within the noise |
| OTLP, translating and sorting each point's attributes | 1,251, 1,402, 1,128 |
| With the three changes below | 436, 433, 441 |

Those three were each timed against the step before, at other moments on a busy machine. Replacing only the values while the keys stay the same gave 1,670 to 955.
One pass over a point in place of three gave 905 to 655. The last, 630 to 505, mended a wrong guess: the short way expected a key before its value, but the collector writes its fields in reverse.

Whole systems, on the same four cores: one shard of three replicas with a root, against one VictoriaMetrics 1.151 with its defaults, which keeps one copy and does not sync before it answers.
64 connections without TLS send 300,000 known series, 3,000 samples to a request, in gzip, for 18 million samples. The decoders were tuned on the same shape with other values.

| | Sluice | VictoriaMetrics | Ratio in each turn |
|---|---|---|---|
| Lines, million samples a second | 1.90, 2.22, 2.56 | 1.23, 1.23, 1.22 | 1.5, 1.8, 2.1 |
| Lines, CPU ns a sample | 1,491, 1,494, 1,267 | 3,190, 3,199, 3,243 | 2.1, 2.1, 2.6 |
| OTLP, million samples a second | 2.28, 2.17, 3.04 | 1.08, 1.13, 1.32 | 2.1, 1.9, 2.3 |
| OTLP, CPU ns a sample | 1,486, 1,443, 1,006 | 3,739, 3,497, 3,102 | 2.5, 2.4, 3.1 |

**The aim is met in CPU, and missed in the rate of lines.** In the second turn for lines, the root took 666 ns a sample, the leader 534, and each follower 148. Decoding is about 60% of the root's part.
So a decoder that cost nothing would save a quarter. Four cores at that cost allow 2.7 million samples a second. Sluice kept 2.8 to 3.3 of them busy, and VictoriaMetrics 3.9; we suppose that the rest is the wait for syncs, on a disk that others used.
