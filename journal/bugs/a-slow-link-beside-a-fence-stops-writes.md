# A slow link beside a fence stops writes

**Class:** hang. **State:** open.

**Found by** a model that stressed the store with shaped links. A fleet had shown a like stall.

**How it showed.** 18 shards lay on three machines. One was paused for 8 s, and returned as another's link dropped to 2 Mbit/s. Writes stood for 10 s of 30, against 5 s with the slow link alone, on a very busy host.
In the simulation, with 2 s added to each of one follower's messages, a write takes over 3 s only if the other follower was fenced.

On a fleet of 37 machines, one link of 20 Mbit/s once stopped all writes for 27 s, while the slow machine's replicas were fenced and lifted again and again. That fits this cause and [a pinned route](a-deposed-leader-pins-the-route.md), which is fixed.
We had no fleet to run it again, so which it was is not known.

**Cause.** A fenced replica counts in no commit until its lift is committed, and that takes both others. So two sound replicas wait for the slow one.

**Fix.** None exists while fences do. The fence lets the slow replica restart and serve without the fenced one. If the other two could lift it alone, it would go on vouching for a fence that has ended, and saved writes could be lost.
On a link that is narrow, most of the wait was [other traffic](needless-traffic-held-up-a-lift.md), which is now gone. What is left is the time that the rounds under way, and the lift, take through that link.

**Test.** `TestASlowLinkBesideAFenceHoldsUpNoWrite` in `internal/storage/replica`, marked as expected to fail.
