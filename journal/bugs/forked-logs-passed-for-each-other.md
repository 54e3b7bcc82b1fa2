# Two histories of a shard used the same terms, and passed for each other

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tried the manual's admitted limits on real processes.

**How it showed.** A and B went on from snapshots and saved 30 writes, and then C returned with the true history. Nobody halted. Exports gave 10 or 20 samples by turns, and a series to which one sample was written showed 20. In other runs the only good disk halted, and the other two went on saying `complete`.

**Cause.** Raft takes two entries with one term and index for the same. Copies count up the same terms again. A contradiction was also looked for only among entries that a log still had, and halted only the replica that met it.

**Fix.** When two recovering replicas meet, the term leaps by a random amount, and replicas remember the leaps of their committed log. Every message's commit position is checked against those. A replica that finds a contradiction halts its peers too, since each side lacks writes that the other has confirmed, and nothing but a clock could say which came first. So one foreign disk now stops its shard until an operator empties it. Two histories still pass for each other if their leaps end within a few terms of each other, out of 65,536, or if the fork lies more than three restarts of the whole shard back and the later leaps happen to fit. The simulation found one fault in the fix: a late request to halt, from a process that had since died, halted a replica that the operator had just restarted. The receiver now calls the sender back first.

**Test.** `TestAContradictionHaltsTheShardAndDiscardsNothing`, the script `fork` and the move `fork` in `internal/storage/replica`.
