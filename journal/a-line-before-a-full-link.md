# A line before a full link

## Problem

A root whose link was full no longer [collapsed](bugs/a-backlog-on-a-full-link-collapsed.md), but the more senders it had, the less it saved.
The rig limits all that a root sends to 10 Mbit/s, before 16 shards. That is a fiftieth of a fleet's root. Senders work off a backlog, and time out and retry as Prometheus does.

Counting the packets by port showed two causes.

- **Refusals were quick.** A sender then sends its body again, and TCP's acknowledgements of those bodies, with the answers, took up to half of the link.
- **The onset admitted everything.** That was over 30 s of the link, in up to five calls to each shard. Calls and senders timed out after the link had carried most of their bytes.

## Options

| Option | Finding |
|---|---|
| Refuse sooner | Reasoned only. It ends the second cause, and makes the first worse. |
| One window for the whole root | Reasoned only. It needs the link's rate, which is unknown at the onset, and one dead shard would fill it. |
| **A line for each queue** | A request joins all its queues at once, when none has more than three calls' worth. Until then it has sent nothing. It is refused after 15 s. |

Holding a request by mistake costs little, since the queue that it waits for still has work. So the line needs no proof of an overload, as a refusal did.

Requests for one shard each could keep two queues full in turn, and so keep out a request for both. So a queue holds a request up only for older ones.

A test with 20 kB/s for a shard showed that two calls of 128 KiB still timed out together. A queue now starts a second call only once large calls have been quick.

## Figures

Samples saved a second over 80 s, the onset included. Each is one run on a busy machine. What 60 senders get is the link's capacity.

| Senders | Before | With the line | And fewer calls at once | Refusals, before and now | Link used towards senders |
|---|---|---|---|---|---|
| 60 | 34,900 | 35,100 | 35,100 | 0, 0 | 3%, 3% |
| 240 | 28,000 | 34,200 | 34,600 (99%) | 3,479, 0 | 9%, 3% |
| 600 | 15,600 | 33,400 | 32,200 (92%) | 11,052, 1,391 | 26%, 7% |
| 600, making twice the capacity | | | 33,400 (95%) | 874 now | 5% now |

The cost is that an overloaded root says so only after 15 s, and holds the request's memory until then.
