# A slow link beside a fence stops writes

**Class:** hang. **State:** open on a busy machine, and otherwise fixed: writes no longer stand for as long as the link is slow. They still pause for one reseed, which takes many seconds on slow disks.

**Found by** a model that stressed the store with shaped links. A fleet had shown a like stall.

**How it showed.** 18 shards lay on three machines. One was paused for 8 s, and returned as another's link dropped to 2 Mbit/s. Writes stood for 10 s of 30, against 5 s with the slow link alone, on a very busy host.
In the simulation, with 2 s added to each of one follower's messages, a write takes over 3 s only if the other follower was fenced.

On a fleet of 37 machines, one link of 20 Mbit/s once stopped all writes for 27 s, while the slow machine's replicas were fenced and lifted again and again. That fits this cause and [a pinned route](a-deposed-leader-pins-the-route.md), which is fixed.
We had no fleet to run it again, so which it was is not known.

**Cause.** A fenced replica counts in no commit until its lift is committed, and that takes both others. So two sound replicas wait for the slow one.

**Fix.** The other two cannot lift the fence alone, since the slow replica would go on vouching for it. But one of a pair can reseed the shard with the replica that is back, and lose nothing. With that alone, the simulated write still failed after 5 s. Each of these was then found in a trace:

| What held it up | Now |
|---|---|
| The 2 s before a reseed began only once the third had caught up. | They count from the pair's last commit. Four of the seed's own syncs are added, so that a shard whose disks are all slow does not reseed again and again. |
| The addition was appended behind a round on its way to the slow partner. A seed's last roster must be a committed pair. | It is appended only when nothing is in flight, which is so after each commit. |
| The first placer was the slow replica itself. | Requests for a reseed ask the shard's own machines last. Other requests still share the first placer's rounds. |
| After the reseed, both waited 2 s for another call to the absent one to fail. | They remember that it is away. |
| The seed asked the map for an outcome that it had just been told, and the learner waited 0.5 s to ask. | The seed takes the answer to its record, and the learner asks within 0.2 s. |
| On real links: a round of the map that a rival had overtaken waited 3 to 4 s for its slowest member. | It ends 20 ms after the first such refusal. |
| On real links: one follower defended a slow leader for the 20 s of a trial. By reading, it had been frozen in a sync, and took its machine for overloaded. | Its own syncs excuse a leader only as far as the leader's are slow too, and a replica that is out forgets its pings and timers. |

With the 18 shards on a busy host, writes stood for 3 to 16 s in eight trials before the last two changes, for 4, 4, 4 and 17 s before the last, and for 3 to 6 s in five trials after it. The third machine is still paused for the first of those seconds.
We tried naming the absent peer to the map's client instead. A learner cannot tell which that is, and the next placer in line was the returning replica, still in a round from its absence.

On a crowded host it then stood for 4, 6, 7 and 9 s. By the logs, most shards with a sound leader were back after 2.8 s. The rest came from these:

| What held it up | Now |
|---|---|
| Where the slow replica led, each answer that trickled through began the 2 s anew. Its follower seldom got as far as [a complaint](a-slow-leader-kept-the-lead-of-a-pair.md), so the shard waited for the lift, and then for an election. | If the follower and the learner both miss the leader, the learner stands in at once. The follower's word alone would not do, since the slow one misses a sound leader too. |
| After the reseed, both still waited for the slow one if it had lately answered, and might ask it for the map. | The one that a reseed leaves out counts as away, and a pair always asks its own machines last. |

With those, it stood for 2, 3, 3, 3 and 3 s. In the simulation, with 0.4 to 1.3 s added to a leader's messages, a write takes 2.6 to 3.9 s, and took up to 6.6.

One more trial stood for 27 s, while the host's load rose to over ten times its cores. Reseeds took 2.4 s each, so the 2 s ran out again. In the last shard to recover, the slow replica had twice made one itself, and left a sound one out. Nothing yet keeps it from that.

**The last cause.** On a very busy host, 2 of 15 later trials stood for 7 and 13 s, with every answer right. Only in those two did the slow replica begin a reseed, though in one of them its sound partner's reseed won. We have not brought that about in the simulation. With slow syncs added, the simulation shows two other causes:

- *The leader may never reseed.* A follower whose round trip is over 2 s answers no call in time. Its own calls still arrive every 2 s, and each restarts the leader's wait of 2 s and four syncs.
- *A reseed takes many syncs, one after another.* A rolling restart on that host once stood for about 15 s, with no slow link, and its logs show one slow reseed.

We tried letting a leader's wait run on while its last call is unanswered. The table has the longest simulated write, with its retries, on four seeds:

| Added to the follower's messages | Added to syncs | Before | With that change |
|---|---|---|---|
| 1.1 s | nothing | 2.3 to 2.4 s | the same |
| 1.1 s | 0.1 s, the leader's | 5.7 to 6.0 s | the same |
| 1.1 s | 0.3 s, the leader's | not saved in 60 s | 7 to 12 s |
| 1.1 s | 0.6 s, the leader's | not saved in 60 s | 21 to 29 s |
| 0.9 s | 0.3 s, every replica's | 5, 6, 6 and 13 s | 5, 13, 16 and 17 s |

The change ends the first cause. We first left it out because it also reseeds where waiting would have been quicker, and the second cause makes that costly. It is now in: a pause that ends is better than one that lasts as long as the link is slow, and links between sites make that likely. The table is from the first trial, and was not measured again.

**What is left.** In the last check of the seventh release, on a busy machine, 2 of 7 trials stood for 13 and 20 s. We have no logs of them, and no test repeats it.

**Test.** `TestASlowLinkBesideAFenceAndASlowDiskStopsNoWrites` showed the leader that never reseeds. The earlier fixes have `TestASlowLinkBesideAFenceHoldsUpNoWrite` and `TestAPairsLeaderOnASlowLinkGivesWayToTheReplicaThatIsBack` in `internal/storage/replica`, on ten seeds; `TestARoundThatIsOvertakenWaitsForNoSlowMember` in `internal/storage/placer/register`; the scripts `slow_link` in `leadership` and `retract` in `raft`.
