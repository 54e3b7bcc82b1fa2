# A follower took another history from an old disk, and then vouched for it

**Class:** wrong answer. **State:** fixed.

**Found by** the shard's simulation, in one of 100,000 schedules.

**How it showed.** After a loss that nobody had noticed, A and C saved new writes, and B had none of those yet. Then A came back on its disk from before the loss, which held a fence on C.
B fetched that disk's entries and vouched for the fence, so A recovered from B alone. The two were ready without the new writes, until C reached them and all three halted.

**Cause.** A follower without a leader fetched from any peer that had committed more, also from one whose disk it knew to be old.

**Fix.** It fetches nothing from a peer whose disk is lost or old, until that has recovered. So A needs C too, and the shard halts before it answers.

**Test.** The script `fork_beside_a_laggard` in `internal/storage/replica/raft`, with a mutant.
