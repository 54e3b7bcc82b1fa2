# Leading from the first site

## The problem

Leaders were spread over all sites. Two of three samples crossed to their leader as a root's item of 33 bytes, and then twice more as a log entry. That made 43 bytes across sites for a live sample, and two far round trips for a write.

## The choice

The first site that is up leads every shard, and senders write there. Each replica ranks the three seats by the sites' order in the map, and prefers the best that could lead. All else is the old machinery for a preferred leader, with three changes:

- The second site campaigns 100 ms before the third, so that the lead usually moves once.
- A round trip of up to 100 ms no longer counts against a replica that is to get the lead back.
- Nor does it make followers pad their pings. At 10 ms it always had. Runs of 12 shards in which the disk stalled for a second sent 6 to 8 MB more across the sites, which fits those pings. No stall has been measured since the change.

## Measurements

Nine machines as addresses in three network namespaces, with round trips of 10, 30 and 40 ms, 12 shards and TLS, on six cores of a busy host with one disk. Bytes are whole packets, for 1.2 million live samples of 300,000 series at 100,000 a second.

| | Measured | The limit, and how it is counted |
|---|---|---|
| Bytes across sites for a live sample | 20.3 to 21.5 in six runs | Two copies of a log entry, with their messages. Deflate takes a fifth off 4 MB of such a log, which would leave 17. LZMA takes off 54%, probably since senders repeat their order of series each minute. So 12 would need a dictionary of megabytes for each follower, and neither was built. |
| A lone write to all shards, in the lead site | 23 to 32 ms at the median | 12.4 ms: one round trip, and the syncs of the leader, a follower and the root at 0.8 ms each. The rest is mostly 36 logs syncing on one disk. |
| A write under that load | 44 to 58 ms | A shard has one round in flight, so a write also waits for the rest of the round before it. |
| Pause in site 2 when site 1 loses power; is cut off | 1.1 s; 0.9 s | 0.5 s: a call is overdue after 250 ms, and a ping gets as long. |

## A site's return

Site 1 was away while 15 million samples were written. The links were then narrowed to 50 Mbit/s, site 2 wrote 30,000 samples a second, and a probe there wrote to all shards and read every sample back. Each row ran once.

| Site 1 had | The probe's writes over the next 50 s, median | The sender's longest wait | The last hand-over came after |
|---|---|---|---|
| lost power | 54 ms, against 52 before | 0.6 s | 44 s |
| been cut off | 133 ms, against 53 | 0.5 s | 43 s, for 11 of 12 shards; the run ended after 50 s |

No sample was missing, and nothing had to change for this. A replica that has restarted fetches from the follower, and one that was cut off gets its entries from the leader. Why writes were slower in the second case was not traced. An absence of hours, and a link that the catch-up shares with the commits, were not measured on real processes. The simulation covers a return that needs whole copies.

## Faults of links

`TestSitesAndLinksFailUnderLoad` gives each site and each link eight faults for 45 s under load. Most pause the senders outside the faulty site for under a second. The exceptions:

| Fault | Longest pause | |
|---|---|---|
| Calls into the lead site are lost | Without end, and now under 1 s | [The bug](bugs/a-leader-that-nobody-could-call-kept-the-lead.md) |
| Calls out of the lead site are lost | 2.3 to 2.7 s | The leader finds out only when its own calls have failed, after 2 s. |
| 30% loss between the lead site and a sender's | 2.1 to 2.7 s, and now 1.2 s | [The bug](bugs/a-lossy-link-pauses-writes.md) |

## What is left

- A second round in flight would save a write under load half a round trip. It needs ordered calls to each follower, and would add to the bytes. With 800 shards a busy server calls each shard every 450 ms, so rounds would not queue there.
- Behind a lossy link the map's placers change often, though always within their sites.
