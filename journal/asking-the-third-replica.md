# Asking the third replica

A leaf reads two replicas of a shard. If only one has a sample, that is nearly always a new write. But a bug or bad memory can also have given it to the one, or taken a saved sample from the other.
The union of the two showed [samples that nobody wrote](bugs/an-odd-replica-still-shows-in-two-cases.md).

| Option | |
|---|---|
| Two replicas that stood at one place in the log throughout must agree | Each piece would have to say which entries it reflects. And under live writes no two replicas stand still, so it would hardly ever apply. |
| Take only what both have, once both have caught up | Drops a saved sample that one has lost. |
| Read each such series again, until the second replica has passed the first | A round trip for most series of a long export of the present, and no end beside a replica that is cut off. |
| **The majority of three, among replicas that have all that was saved before the query** | Chosen. |

The rule needs no upper bound on what a stream shows. A write or deletion during the query may show or not, so it does not matter how the vote on it ends. Every other saved sample is on each sound replica that has caught up, and a sample that nobody wrote is on neither.

So a stream only has to say how far its replica had applied when it opened. That goes in the record that opens it, where older leaves ignore it. A replica leaves that record out if the leaf knows the rest of it, so that an empty result needs no frame.
The leaf therefore first asks the third replica, which usually has the sample too. Only for a sample on one replica of three does it open all streams again, and ask how far they are. The highest of the three answers covers all that was saved before, and stays fixed for that read.

A replica below that mark has no vote against a sample, and gets half a second to catch up. Nor has a process that was replaced. The third's stream stays open until 200 records in a row have agreed, and for at least four times as long as opening it took.

## What it costs

Nothing changes where two replicas agree, or in generated series. Where they differ, a third replica is read too. A query waits for third replicas at most half a second plus half of its own time, and then goes on without them.

| Case | Without the rule | With it |
|---|---|---|
| Simulated: 8 shards, 400 series that all differ, and one replica of each shard killed | 0.15 s | 0.16 s |
| cut off | 0.5 s | 1.2 s |
| 1,000 times slower | 0.7 s | 1.4 s |
| with a hung disk | 2.6 s | 5.7 s |
| Real processes: 2 shards, the newest samples of 40,000 series that are written without a pause; medians of 40 to 60 exports, in three and four runs | 135 to 379 ms | 258 to 1,002 ms |
| The same for 41 series, in 300 to 500 exports | 5 to 9 ms | 5 to 11 ms |

The real runs shared 32 cores with a load of 55 to 120, so they only show the order: up to about twice as long for a large export of samples that are being written. Each of their exports had every saved sample, also with a replica frozen or killed.

If two replicas have lost the same saved sample, as when one was refilled from the odd one, queries now always lack it. Before, two in three had it.

## Without a third replica

At first the leaf then kept what either of two had, so one odd replica beside one that was down gave a wrong answer. Two replicas cannot say which is right, but they can show that one is wrong, and the read can fail.
It must not fail for a write on its way, a deletion, or a replica that lags. Those are nearly all the differences that it meets.

| Option | |
|---|---|
| Read the series from both at one index of the log | A store shows no past index, and beside writes two replicas never stand at one. |
| Make the replica that lacks the sample wait for the other's index | `MinEdit` takes only the index of an edit. A new field would be refused by the last release, whose replicas are down in turn during an upgrade. |
| Open both of the quorum's streams again | It throws away all that they have read ahead, for each series that differs. |
| **Read the two in turn, each at least as far in the log as the other was** | Chosen (`internal/query/quorum/recheck.go`). It needs nothing new from a replica. |

A write ends the difference by reaching the one, and a deletion by reaching the other. The rule has to hold both ways: a holder that has missed a deletion is behind, and not odd.
While one of the two stays behind or fails, the leaf waits for it or for the third, for `shard_wait`, and then fails.
After 24 looks the difference is lasting. Only then does the leaf wait for the third replica for `shard_wait`, so a restart fails no read, and a slow third decides after all.

A look's stream stays open, and answers for later series too. The first version had one such stream for both replicas. Where each lacks some samples of every series, that meant two openings a series: a simulated read of 4,000 series took 4.5 s, against 1.7 s with one for each, and 0.4 s where the replicas agree.

| One replica of each shard is away | Before | After |
|---|---|---|
| Simulated as above: killed, cut off, 1,000 times slower, hung | 0.16, 1.2, 1.4, 5.7 s | 0.22, 1.4, 1.5, 5.9 s |
| Real processes: 1 shard, the newest samples of 40,000 series that get 1 million samples a second; the median of 21 exports, in three alternating runs on 32 shared cores | 102, 90, 97 ms | 109, 108, 117 ms |

What was given up: if one replica has lost a saved sample while another is down, the union used to be right, and the read now fails.
Lists of labels are not checked in a cluster with generated series, which differ between replicas on purpose.
