# An override in a rolling upgrade filed samples under other series

**Class:** wrong answer. **State:** fixed.

**Found by** a model that followed leads in the core.

**How it showed.** Two replicas ran a9136c6, and the third, which had lost its log, a later release. After an override, 13 to 20 of 20 exports said `complete` with 20 samples that nobody had written.

**Cause.** The old release begins no new era at an override, so the new replica kept a store whose entries had been replaced. The manual only advised against the step.

**Fix.** The server leaves a shard alone while any of its running replicas does not answer the roll call, as older releases do not. Restarting those with the new binary is always possible, also while they are blocked. A query server of an older release would let the override through, so [the command refuses it](an-override-went-through-an-old-root.md).

**Test.** `TestAnOverrideIsRefusedBesideAnOlderRelease` in `internal/dev/e2e/replicas`.
