# After a roll call, a witness opened on the same node for ever

**Class:** hang. **State:** fixed.

**Found by** the simulation of the query tree, before any release had it.

**How it showed.** A query never ended after [a roll call](../a-roll-call-for-a-lost-machine.md) had moved one of its inputs.

**Cause.** The moved input still held a frame from its old node. Its witness, which must be another replica, opened on that node again and again.

**Fix.** Both inputs open anew.

**Test.** `TestAWitnessNeverConfirmsItself` in `internal/dev/treesim`. A mutant without the rule makes it run into its deadline.
