# The parts of a plan for a range of keys do not verify

**Class:** promise. **State:** fixed.

**Found by** a model that tested the nightly export independently, as a lead. Another repeated it.

**How it showed.** A plan was made with `--after` or `--through`. Its three parts held exactly the series of the unsplit export, but `verify` and `import` of all three exited with 1, and named a gap before the first or after the last.

**Cause.** The parts must cover all keys, since no manifest records the bounds of its plan.

**Fix.** Each part's manifest records the plan's bounds, as `job_keys`. To refuse such a plan would be simpler, but would take away an export that is right.

**Test.** `TestThePartsOfAPlanForARangeOfKeysVerify` in `internal/dev/e2e/nightly`.
