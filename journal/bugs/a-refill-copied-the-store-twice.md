# A refill copied the store twice

**Class:** slow. **State:** fixed. Commit 94bc2de8 has it.

**Found by** a developer (a model) who measured a shard of 8 million series under writes.

**How it showed.** A replica with an empty disk logged "refilling the store" with `kept=0`, then "refilled the store", and at once began again from nothing. Under heavy writes that can repeat.

**Cause.** The peer that lends a snapshot keeps the log entries that follow it. The other peer knows of no snapshot, and trims its log once that has outgrown its store.
The replica fetched entries only from the longest log, and took the start of whichever log it had last heard of for the entry that its store must reach. If that was the other peer's, the new copy was too old, although its source had every entry after it.

| Option | Verdict |
|---|---|
| Have the other peer keep its log too | It needs a new message, costs that peer's disk, and comes too late if that log already begins after the snapshot. |
| Let no second refill begin for some time | The replica would still ask only the peer that lacks the entries. |
| **Fetch the missing entries from the peer that has them** | Chosen. The store need only reach the earlier of the two logs. No message or format changes. |

**Fix.** A replica remembers where each peer's log begins. If one begins too late, it also fetches from the other, provided that this one has recovered and has committed the entries in between (`noteOffer` and `fetchesFrom` in `internal/storage/replica/raft`).

**A first version was wrong.** It lacked that proviso. After an override, a blank replica then fetched from a third one whose old disk was about to be set aside, and was set aside with it. `TestOneOverrideGoesOnFromTheCurrentHistory` failed in 53 of 60 runs.

**Test.** `TestAStoreIsCopiedOnceThoughTheOtherPeerTrimsItsLogMeanwhile` in `internal/storage/replica`, with a mutant. Without the fix it counts two copies.
