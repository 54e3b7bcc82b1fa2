# Declaring an edit

**Problem.** A deletion or replacement that had got 503, or no answer, could [land later and erase a confirmed write](bugs/an-edit-that-failed-erased-a-later-write.md). A leader refused a late edit only after another edit, since it remembered no plain write.
We wanted one rule: an edit changes only samples that were saved before it began. And series that are still being written must remain deletable.

## How the leader knows what came later

The options that were not kept were reasoned, and not built.

| Option | Verdict |
|---|---|
| The server withdraws its call before it answers 503 | It answers 503 because it cannot reach the shard. |
| The edit names a place in the log, and the leader reads the entries since | A repeat of a saved value is confirmed, but leaves no sample in the log. |
| The leader keeps all writes of the last seconds | A shard takes up to 100 MB a second in an import, and every write would pay although edits are rare. |
| **The edit first declares its series and times, and the leader screens writes against that** | Kept. Without an open intent a write pays one lock for each call. No entry or file changes, so a shard needs no new version. |

An intent lives in the leader's memory, and only for its term. So a ticket no longer outlasts an election or a split, as it did before. Followers could keep intents too, but they never see repeats.

We first meant to derive an intent's name from its ticket, so that no server would have to keep it. But a delayed copy of the declaration could then open the intent again after a write had ended it. So the leader draws the name.

## What a write does to an edit that it meets

| Option | Verdict |
|---|---|
| Always refuse the edit | No live series could be deleted. Kept as the last resort. |
| The edit's entry carries the newer samples, and saves them again | The best for users, but a new kind of entry. A deletion freezes the memtable at its own index, so its entry cannot also add to the next one. Salvage, splits and the upgrade would all have to know it. |
| Two entries, a deletion and a write | A leader can die with only the first committed, and a scan can run between them. |
| Hold the whole call | Calls are shared, so one unused ticket would stop all of a shard's writes. |
| **End the deletion at its series' newest sample from before it began** | Kept, for writes that are later than that. They are spared, and do not wait. The shard's newest sample, which we took at first, [failed for senders that lag](bugs/a-live-series-that-lagged-could-not-be-deleted.md). |
| **Defer the write's items, for up to 2 s** | Kept, for late and repeated samples. Servers already send deferred items again, also those of the last release. |

The limit of 2 s is for the shard, and not for each intent. Otherwise a client that asks for ticket after ticket would defer a write for ever: with the limit taken out, one took 23 s in the simulation.
A replacement is never deferred, since two would wait for each other. It ends the other's intent, by each series' own times, so the requests of one import do not meet.

## Who gets a ticket

An intent protects only if it was declared while the client still waited. A server knows that of its own answer, so it may declare one before each call. Only a second request shows it of a client behind a proxy.
The commands withdraw an unanswered attempt, but cannot if they are killed or cut off. So they now ask for a ticket too, and send each replacement twice. A server of the last release ignores the request for a ticket, and carries out the first.

A named attempt without a ticket still begins when it arrives, and its sender withdraws it. We thought that enough for the tasks of `restore --replace` too, and [were wrong](bugs/a-failed-restore-replaced-a-later-write.md): their driver now echoes a challenge for each call. Replicas and servers of the last release know no intents, so edits keep their old guarantee until all are upgraded.

## Cost

These ran as processes on one machine, which other work kept several times overloaded. So only large differences mean anything. Release cb4f9845 and this change ran in turn.

| | Before | After |
|---|---|---|
| One sample replaced by plain HTTP, 8 shards: median of 100, in three runs | 8.7 to 11.5 ms | 9.2 to 12.9 ms |
| `import --replace` of 3.84 million samples, 8 shards, six times | 7.1 to 21.7 s | 4.6 to 16.6 s, with twice the bytes uploaded |
| 16 commands at once replace the same 200 samples, ten times each, in one run | 3.6 s | 11.0 s. All succeeded, after about two lapses each. |

An edit takes one more round trip to each shard, or two with a plain ticket, and a call that ends its intent. Rates of live writes were not measured.

On 4 shards, 259 of 260 deletions by plain HTTP of series that were being written got 204 at once. One got 503, for a cause that we did not record. In half of them, senders lagged by up to a minute. No write failed. The slowest took 0.7 s, against 0.2 s without deletions, or 1.4 s when the client waited a second before it used its ticket.

A leader holds 24 bytes for each series of an open replacement, from its ledger, and at most 1,024 intents. One that gets no memory stands for all series in its times, which is safe.
