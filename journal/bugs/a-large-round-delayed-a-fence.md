# A large round delayed the fence on a dead follower

**Class:** promise. **State:** fixed.

**Found by** a model that read the code behind the manual's promises.

**How it showed.** The manual says that a silent replica is fenced after 2 to 4 s. In the simulation, a follower that went silent during a call of over 512 KiB was not fenced after 3.5 s.
By the time-outs, the largest call takes 6 s to fail, and the next one 2 s. Until the fence, a crash of another replica [stops the shard](two-sound-replicas-wait-for-the-third.md).

**Cause.** A fence needs two failed calls, and a call's time-out grows with its size.

**Fix.** If such a call has been under way for a second, and the third replica has answered a later one, the leader pings the follower. If it hears nothing in 2 s, it fences it.
The ping is answered apart from the follower's disk, so an overloaded one is left alone. We kept the long time-out, which an overload needs. So a follower whose disk hangs in a large round is still fenced only after up to 8 s.
At first this [fenced a live follower on a slow link](a-follower-on-a-slow-link-was-fenced-at-every-large-round.md).

**Test.** `TestALargeRoundDelaysNoFenceAndCausesNone` in `internal/storage/replica`.
