# Needless traffic on a narrow link held up the lift of a fence

**Class:** hang. **State:** fixed.

**Found by** a model that stressed the store with shaped links.

**How it showed.** 18 shards lay on three machines. One was paused for 8 s, and returned as another's link dropped to 2 Mbit/s. All writes stood for 11 s in one run, and for the whole 30 s in another.
The lift [needs the slow replica](a-slow-link-beside-a-fence-stops-writes.md), but the rounds that were under way come to about 3 s of that link.

**Cause.** The link was full all the while, so calls timed out. Each socket's byte counts, and the code, showed four things that it carried in vain:

1. A leader on the slow machine sent the returning replica its backlog in calls of hundreds of KiB, since a failed call only halved their size.
2. An append whose reply came too late was sent again, although the follower's next status showed that it had the entries.
3. Followers measured their links with pings of 16 KiB, which took up to 40% of the link. Under a fence every commit needs the same two replicas, so no finding could help.
4. A leader that answered "no follower that counts answers it" passed for silent. The server then sent its writes through a follower, and so twice through the narrow link, to get the same refusal.

**Fix.** After a failed append, calls begin at 1/64 of a batch and double. A leader goes on from a follower's commit. No ping is padded under a fence. A refusal counts as an answer.

| With | Seconds without writes, in each run |
|---|---|
| none | 11, 30 |
| 1 | 11, 16, 20 |
| 1 and 2 | 9, 12 |
| all four | 6, 7, 7 |

The runs shared 32 cores with other work. Our first guess was that the backlog alone filled the link, and 1 by itself gained nothing. We also looked for a slow leader that fences a sound follower, and found no such fence committed in nine runs.
The cost: a replica that returns needs six more round trips to reach full calls.

**Test.** One for each, in `internal/storage/replica/narrow_link_test.go`.
