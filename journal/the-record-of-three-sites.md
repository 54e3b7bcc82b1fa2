# The record of three sites

An independent tester (a model) listed what the documents promise, recorded what clients sent and got back while machines, links and sites failed, and checked that record with a checker of its own.

## Method

Nine machines stood in three network namespaces on one computer, 10, 30 and 40 ms apart, with TLS. Each had an ext4 image, so every power cut dropped unsynced writes.
The clients wrote by remote write, line protocol and OTLP, and deleted and replaced samples. They read with scoped tokens, asked for partial and unconfirmed answers, queried series that they had just written, and repeated and slid their queries. In-cluster exports were read back, beside backups, the archive and a growth.

The checker refused all 76 falsified records, of 24 kinds.

## Results

Four long runs, on commits from cb4f9845 to cf757705, had 4 to 34 shards, 71,732 requests, 4.2 million confirmed samples and 98 faults. **No confirmed write was lost, and no answer was wrong.**

None of the four was clean, however:

| What happened | Cause |
|---|---|
| 14 requests got 503. | The tester's own load starved the object store. |
| Everything stood still for minutes. | The host's disk stalled. Later runs kept the images in memory. |
| 34 shards needed two minutes to serve after a blackout. | [A crowd at the map](a-crowd-at-the-map.md), on a computer at a load of 500. After that fix, 33 shards served in 15 s. |
| `sluice override --all` left one shard waiting. | [A bug](bugs/an-override-took-a-refusal-for-silence.md), which is fixed. |

| Longest pause on 4 to 7 shards, outside those stalls | Seconds |
|---|---|
| A site loses power | 1.9 |
| A link is cut; cut one way; flaps | 0.6; 2.7; 2.3 |
| All sites return after a blackout | 2.9 to 4.9 |
| One stays dead, with notaries | 3.6 |
| A site dies as another returns | 2.9 to 7.0 |

About 5,300 random exports, joins and lists equalled those of release 94bc2de8, but for two that one side refused for lack of memory.

## After the last fixes

On commit d6d89eaa all three runs held: a small cluster with notaries, one without, and one of 33 to 35 shards. They had about 108,800 requests, 6.58 million confirmed samples and 134 faults. Only import changed after that commit.
About 3,000 requests failed or timed out. All but four did so during a fault, and those four were nights that were refused after an override. The checker refused all 72 falsified records.

| Faults | Count | Longest pause in a sound site, in s: writes; reads |
|---|---|---|
| A node | 17 | 2.5; 2.8 |
| A machine | 9 | 2.3; 3.6 |
| A site | 30 | **3.2**; 3.0 |
| A link | 19 | **3.1**; 2.3 |
| An old, empty or damaged disk | 10 | 1.5; 1.9 |
| A blackout | 12 | It served after 1.2 to 5.3, or waited for an override as the manual says. |
| Two at once | 13 | 4.6, of the ten that were timed |
| Healing, drains and growth, and faults within them | 9, and 11 | Not timed |
| A frozen bucket | 4 | Not timed |

The two bold pauses miss the target of 3 s. They include the probe's interval of up to 0.2 s, on a loaded machine. The manual had said that a cut link costs about a second, and now says 1 to 3.
These runs had no full or hung disks, no retention and no tables.
