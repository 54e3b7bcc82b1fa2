# A leaf that could not reach storage failed queries, and named a sound shard as missing

**Class:** promise. **State:** fixed.

**Found by** a model that tested the query tree independently.

**How it showed.** One of two leaves lost its paths to the storage nodes, while the root still reached it. Of 60 small exports in 20 s, 36 waited 15 s and failed with `shard_unavailable`.
In the simulation, a mid without its leaves and storage did the same, and so did a leaf that cannot dial. With `allow_partial` and no `shard_wait`, 59 of 60 results lacked a sound shard.

**Cause.** The leaf was stuck, and [the rules for that](a-hung-disk-stops-reads.md) seldom raced it. And its parent took its word that the shard was missing, although a server cannot tell a dead shard from its own dead path.

**Fix.** The new races cover the default wait. For a short wait, a server asks for a second opinion before it names a shard (`internal/query/opinion.go`).

| Option | Against it |
|---|---|
| The parent runs the job on every spare. | Each waits again, and the tiers multiply: 16 waits for a shard that really is missing. A gap is a record inside a frame, so it would have to be held back too. |
| Only the root makes gaps. | Each missing shard would open a subtree anew. |
| **The server asks its stand-ins how many replicas answer their ping.** | It tests only the path. A leaf whose pings pass, and whose frames do not, is left to the races. |

If one of them reaches a quorum, and more replicas than it does, the server fails as unavailable, and its parent tries a spare. The server that reaches most is believed, so this ends.
A server that reaches no replica and no other server, its parent included, fails in the same way. An older release does not know the question, and counts as reaching none.

None of the 60 exports fails now. A shard whose replicas are frozen is named 0.3 s later than before, or 0.7 s if a stand-in is frozen too. Killed replicas cost no time.

**Test.** `TestReadsGoOnBesideAServerThatCannotReachStorage` and `TestSchedulesOfPartialFaults` in `internal/dev/treesim`.
