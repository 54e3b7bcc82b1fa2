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
