# Verify took last week's part for one of this week's job

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the clients independently.

**How it showed.** An `--all-time` job was planned again a week later, and one of four parts failed, which left the old one in place. `verify` said `complete` with 58,800 of 67,200 samples.

**Cause.** A plan had no identity, and the same series give the same borders.

**Fix.** A plan records when it was made, to the nanosecond, and each part copies that. All must agree. A time, and not a random id, also judges a part that a client of an earlier release wrote: it must have begun after the plan. Verify cannot tell two runs of one plan apart, so the manual says to make a plan for each run.

**Test.** `TestPartsMustBeOfOnePlan` in `internal/format/files`.
