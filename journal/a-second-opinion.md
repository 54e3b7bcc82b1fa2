# A second opinion on what a worker reports

A worker of `--in-cluster` reads the storage nodes itself, with no tier to stand in for it. The driver ended the job on any error but `unavailable` and `memory_budget`.
So one server that could not reach a sound shard, or lacked the store's authority, failed every night: the next run picked the same server. With `--allow-partial` the job published without that shard.

| Option | Verdict |
|---|---|
| Sort the errors into the worker's own and the job's | `shard_unavailable` and a refused certificate can be either, and the worker cannot tell. |
| Read through the tree after a failure | It cures one cause of many, and the worker's links to the tree may be down too. |
| Try every file eight times, whatever the error | A shard that is really down then costs eight waits of 15 s, and the same server may get all eight. |
| **Believe a report once a worker on another machine has made it** | A real failure costs at most one more attempt. A cluster on one machine asks another server, and a single server is believed. |

Reports count for the whole job, so two ranges that fail side by side confirm each other, and no time is lost. A report is forgotten when a later attempt disproves it.
A doubted worker is the last choice for ten times as long as it has wasted, and at least 10 s. Without that, it took range after range.

Three more rules came with it. The times are the simulation's, for four ranges, 15 s of `--shard-wait` and 30 s of `--retry-for`.

| Rule | Without it | With it |
|---|---|---|
| A doubted worker is the last choice | 60 s, beside one that cannot reach a shard | One wait |
| A shard that some range has given up gets a wait of 1 s | 60 s on the last release | Under 23 s |
| A worker has the client's whole patience | The last release halved it twice, and never finished with a store that takes 9 s for a part | The part is sent once |
| A store's failure is a report, and no lost worker | 125 s on the last release until the job gave up, and 244 s with the whole patience | 30 s, or 60 s for a job of one range |

A request has one wait for all shards. So a short wait could give up a second shard that was away for only two seconds. Such an attempt is dropped, and made again with the whole wait.

Our first test of "another machine" passed without the rule, since the order of the workers already alternates between machines. It now keeps the other machine away for a while.

## The survey that killed its root

The driver always asked for 1,024 slices. One series with a label of 29,000 bytes was then every border, and the answer was encoded in one piece, with 3 MiB reserved. Roots of 64 MiB were killed in turn.
Fewer slices alone would have left the endpoint open to any client, and cutting keys short would change the borders. The root now writes one border at a time, and reserves the sample and one border's text. The driver asks for four slices a range.
