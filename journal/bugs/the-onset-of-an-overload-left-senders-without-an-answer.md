# The onset of an overload left senders without an answer

**Class:** promise. **State:** fixed. It was a hole in [the fix for overload](overload-lowers-what-a-shard-confirms.md).

**Found by** a model that fixed another fault of the shares.

**How it showed.** In the shard's simulation, a shard that can take 5 repeated writes a second was offered 20 and 60 times that. 221 and 828 senders ran into their time-out of 30 s, where the manual promises 503 at once.
On real processes, with two shards that can compare 1.5 repeats a second and are offered 30, 15 requests had no answer after 40 s.

**Cause.** A queue refuses only once a request has waited in it for 3 s, so that a short pause fails nothing. What came in those 3 s was a minute of work or more, and all of it stayed.
Each time that the queue had worked this off, it forgot the overload and did the same again.

**Fix.** A queue that has refused a request in the last 10 s, with its share used up, does not wait those 3 s again. And once its oldest request has waited for 10 s, it fails the newest, beyond 14 s of work.
At both rates no sender now times out, about 350 writes are confirmed of 40 s of arrivals, and after the first 15 s every refusal comes within a second.
In two runs of 90 s on real processes, on a busy machine, every request was answered within 19 s. They confirmed 70 and 81 repeats in the last minute, and the old code 82, some of them after over 30 s.

**Cost.** A request that is failed in the queue, at the onset or when a share shrinks, has waited up to about 11 s, and other shards may have saved their parts of it.

| Also considered | Why not |
|---|---|
| Only fail the newest | Tried. The queue filled again every 12 s, and those senders waited 10 s for their 503. |
| Refuse by the estimate alone, without the 3 s | One pause of a store makes a share tiny, and would then fail a burst of cheap writes. |

**Test.** `TestTheOnsetOfAnOverloadLeavesNoSenderWithoutAnAnswer` in `internal/storage/replica`.
