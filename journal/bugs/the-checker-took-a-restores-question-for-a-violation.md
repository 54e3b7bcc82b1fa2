# The checker took a restore's question for a violation

**Class:** flaky test. **State:** fixed.

**Found by** a model that ran each test many times.

**How it showed.** The checker's short run failed in 2 of 4 tries, because the restore of its backups stopped and asked whether the cluster had lost data.

**Cause.** A restore [asks if a shard has forgotten a leap of its term](restarts-hide-a-rollback-from-a-restore.md) since the earlier backup, and a shard remembers its last three. The run's second round restarts two or three replicas at once about three times. If it had time for one more, the restore was right to ask, and the checker did not know that rule.

**Fix.** The checker reads the manifests. If they show such a forgotten leap, it gives `--lost skip`, as the manual tells an operator who knows that nothing was lost. The restored cluster must agree with the record as before, and in all other runs any question is still a violation. Eight runs then passed, one of them with the flag.

**Test.** `TestShortRun` in `internal/dev/check`, and `TestOnlyALeapThatIsMissingCountsAsForgotten` in its package `wire`.
