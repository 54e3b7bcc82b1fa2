# An override took a refusal for silence, and left a shard down

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model), in 9 of about 19 blackouts on real processes. Nothing was lost.

**How it showed.** After a blackout with a site dead, `sluice override --all` said of a sound replica that it runs but cannot be reached, and left its shard down. That node had once had a seat in another shard.

**Cause.** A survey also asks a shard's first nodes, and this one refused for its former shard. Any failure marked a node as silent, so its next call got only 1.5 s. That is just how long a replica waits for its dead peer before it answers.

**Fix.** Only a call that times out marks a node as silent.

**Test.** `TestANodeThatHasRefusedACallGetsItsFullTime` in `internal/storage/override`.
