# Old data stays, old programs go

**Problem.** Code that let three earlier releases run beside the fourth was spread over the client, the tree and the replicas, about 1,000 lines by a review's estimate.
It did not make mixed clusters right. Five tests of known bugs, two of which lose data, failed because of code in the *old* processes, which no later release can mend.
And a dozen places told errors apart by their words, so rewording a message changed the protocol.

**Options.**

| | |
|---|---|
| Keep every release as a peer | Each new guard needs a trick to make old nodes refuse it. One moved a deletion's selectors to another field, so that an old leader would find none. The known bugs stay for good. |
| Stop the cluster for every upgrade | The least code, but a cluster of 2,400 nodes cannot be tried or taken back. |
| **Node by node from the last release only; any older one by a stop** | Chosen. The three older releases speak at most version 2 of the links, and fd531f7c speaks 3. So raising the oldest version refuses exactly them, in one place, before any request. |

The dialling side words that refusal itself, since the old listener's text says only to upgrade the older node. An override counts a refused node as running.

**Data first.** With no old program left in the tests, nothing would show that its data still opens. So the real binaries of all four releases recorded it: about 450 KB in 25 archives, in `internal/dev/e2e/releases`.
A bucket is recorded as the requests that changed it, since its objects alone would lack the open uploads that `_job.json` names. Recording found two faults at once:

- [A `native` export of the first two releases could not be resumed](bugs/an-old-native-checkpoint-matched-no-flags.md).
- fd531f7c cannot start its own shard after an override if the disk that was given up starts with the others. That was known from simulation, and the recording shows it with plain commands.

The first recording of edits had nothing in its logs, since a deletion seals what came before it. The script now ends with a write and a replacement.

**Reasons.** An error's JSON has a `reason`, which fd531f7c ignores, and drops if it passes the error on. One table maps that release's words to reasons, where an error is decoded.
Mapping only on links of version 3 was weighed. But the client needs it too, and HTTP has no version. A Go type for each error would need a registry on both ends, and a process could not pass on one that it does not know.

**What stayed, though only old clients use it.** Version 1 of `native` as the default over HTTP, `keep=N` on a stripe, and heartbeats as `102 Processing` are all in fd531f7c's manual, so other people's programs may use them.
Deleting them saves about 250 lines, and gives users nothing. The header `Sluice-Steps` stays because fd531f7c's client refuses a server without it.
`sluice settle` went, though it was in the manual: `import --replace` does the same, and `settle` alone needed a call that reads one sample from each replica, and a replacement with a condition.

## The second time

Two releases later, the code still ran beside fd531f7c and cbf88cf3, though only 94bc2de8 had to. Three rows of the known issues came from those programs, and one of them lost data: a retired node on an old image looked just like an upgrade under way.

**What went,** about 1,000 lines with their tests: link version 3, the old write call, the table of errors' words, the roll call of query servers before version 5, the timer that told an old node from one that was starting, the retention read from an old replica's status, and a dozen fallbacks for calls and fields that cbf88cf3 lacks. One of those retried a query without its floors.

**Version 4 stays as a state of a shard.**

| Option | Outcome |
|---|---|
| Rewrite each disk to version 5 as it opens, and delete the rules of version 4 | Not built. The step needs all three disks: two overrides of an old release can have begun the same era, and only a recovery with the shard tells their disks apart. And 94bc2de8 keeps shards at version 4 while any query server is silent, so its replicas would meet converted peers in a rolling upgrade. |
| **Replicas recover at version 4, and go on once all three run and the map exists** | Chosen. It is the path that the recorded disks of four releases already take. Only the messages of fd531f7c went. |

A test starts 94bc2de8 on the disks of fd531f7c, holds it at version 4 with a stopped leaf, and upgrades it node by node under checked traffic.

**cbf88cf3 cannot be refused.** It greets exactly as 94bc2de8 does. Probing each new link with a call that it lacks would cost a round trip, and a node that is starting lacks that call too. So its nodes just fail the calls that they do not know. In one trial of upgrading it node by node, reads failed until two replicas were new, and writes while one or two were. Every error was explicit, and afterwards every confirmed sample was there. Link version 5 changes no message, and lets the next release refuse both. A release should always raise that version.

**What stayed for 94bc2de8,** and can go with it: `Standing.GuardsCopy`, the `Layout` of a task's outcome and `roll_call` in an override, which its nodes or clients still read or send, and the refusal in `Reply.MayUpgrade`. The user's operator token stays for good, since that release's manual offers it to scripts.

The recorded disks of 94bc2de8 first took 1.9 MB, against 184 KB for cbf88cf3. Its stores fill their reserve of room with random bytes. The recording now zeroes those files, which gives 192 KB.

## The third time

With cb4f9845 as the last release, links begin at version 5. That refuses 94bc2de8, and at last cbf88cf3 too. Version 6 [tells a copy from its original](bugs/a-copy-reached-its-originals-added-nodes.md).

**What went:** every question about a link's version, with the unpacked names and the second try without blocks; the roll call before a limited token; a join's way back from leaves that know no tables; probes that a replica does not support; and the fields that only 94bc2de8 read or sent. Each field was checked against the source of cb4f9845, which reads none of them.

**What stayed,** although it was made for 94bc2de8. The spelling of a limited token's rights and the stamp of a table of months are stored data. cb4f9845 sends `task.run.scoped`, and its replicas read `Reply.MayUpgrade`. A write's reply keeps four unused bytes, whose place cb4f9845 counts on.

The archives of the seventh release had been recorded by a commit that never reached the main branch, so nobody could have made them again. They are now of cb4f9845. An edge excerpt is not among them: a store drops it once its job has expired, so after two weeks the archive would have tested nothing. A test has cb4f9845 make one in each run.
