Replaced by [Each shard is an ordered log](an-ordered-log.md) where it speaks of repair, which is gone. Scans still take turns.

# Scans take turns

With all loads of `internal/dev/e2e/memory` on nodes of 64 MiB, a ten-series query, read in two formats, took over a second at the median and up to 34 s. [Fair queues](overload-in-order-of-arrival.md) had not helped it.

| Cause | Now |
|---|---|
| A storage node has memory for about five scans, and a long one kept its 2 MiB to the end. | While anything waits, a scan is closed after its turn, and opened again at its cursor. |
| New queries stood in one queue with long scans and repair. | Those two queue as `Bulk`. A new query passes them, within its class's assured share, while any of them runs. |
| A query evaluated the postings of every group, and a small node has thousands of groups and little page cache. | Keys sort by metric, so a cursor seeks to the names that the selectors require, and ends after them. |

A turn lasts 10 ms, or four times what the scan took to start, which bounds the cost of opening again. Nothing changes while nobody waits.

| Other option | Why not |
|---|---|
| Smaller scans | Not built. More would fit, but enough long ones would still take all. |
| Memory kept for small queries | Not built. A query's size is not known before it runs. Its first turn finds that out. |
| Turns in one queue | A new query waits a turn for each long scan ahead of it. |

## What went wrong

At first a scan that had had a turn stayed in the queue with repair. Exports then took three to four times as long on 8 cores, and in one of three runs an export broke off: its scan had waited 5 s there, and was refused.

- A scan now joins the queue of new queries after 0.5 s.
- A refusal should only slow a running query. But a server whose first records lay in an unsent frame took the query for new, and sent the records and then the refusal. Such a frame now counts as a start.
  We found this by reading the code, as the one path that fits the failure, and did not catch it in the act.

## Results

`go test ./internal/dev/e2e/memory -v -full -run Together`, on a machine whose disk and cores were shared with other work. Each figure is one run, in seconds:

| | 8 cores, before | 8 cores, after | 2 cores, before | 2 cores, after |
|---|---|---|---|---|
| A small query in both formats, median | 1.2, 1.9 | 0.008, 0.008 | 3.5 | 0.074 |
| The same, longest | 19, 17 | 1.2, 1.1 | 34 | 2.2 |
| Its wait for the first byte, median | 0.22, 0.23 | 0.004, 0.004 | 0.38 | 0.028 |
| The longest wait of a broad or costly query | 32, 33 | 2.8, 3.3 | 50 | 6.0 |
| The longest wait of a small write | 1.1, 0.6 | 0.8, 1.1 | 1.1 | 1.5 |
| Exporting 20 million samples of one series, twice | 6.7, 6.5 | 7.5, 5.6 | 33 | 50 |
| The whole test | 193, 185 | 151, 139 | 535 | 412 |

On 2 cores the 32 large writers took 253 s, against 141 before, and their longest wait stayed at 17 to 18. Storage nodes peaked at 47 to 49 MiB, before and after. With no other load, on 4 cores, the first byte from 2 million series just written came after 25 and 46 ms, and before after 179 and 252.

An export at full speed is no slower. `sluice-bench export --shards 2 --leaves 2 --mids 1 --repeat 25` on 8 shared cores, in turn with commit 9e92e54, which also lacks the lock that a scan takes for each record.
Other changes lie between the two, so the gain is not this one's.

| | Million samples a second, before | After | Storage CPU, ns a sample, before | After |
|---|---|---|---|---|
| `--stored-series 100000` | 740, 761, 755 | 759, 869, 839 | 1.55 to 1.58 | 1.38 to 1.43 |
| `--stored-series 20000 --stored-live` | 460, 476, 443 | 486, 475, 460 | 2.75 to 2.89 | 2.68 to 2.79 |

## What is left

- A list of labels keeps its memory for a whole pass over the series, and repair for a whole job.
- Repair has no assured share. While queries fill a small node, it can time out and be tried again.
- A leaf can take a node whose scans queue for a slow one, and try another replica.
