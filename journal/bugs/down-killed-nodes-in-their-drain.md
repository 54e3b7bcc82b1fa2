# `sluice down` killed nodes in their drain

**Class:** promise. **State:** fixed.

**Found by** a model that compared the time-outs of a stop.

**How it showed.** A root with an export that was not being read, and a `--drain-timeout` of 11 s, was killed after 10 s and never logged that it had stopped.
With the default of 15 s, plus 5 s for writes, the same follows. A storage node may itself need 10 s to have an absent peer fenced and hand over, and could be killed just before that, or before its flush.

**Cause.** `down` waited a fixed 10 s, chosen apart from the nodes' own limits.

**Fix.** It waits 45 s, plus any `--drain-timeout` among the flags that `up` has recorded. Nodes that end sooner are not waited for, and Ctrl-C still cuts the wait short.
The cost: a node that hangs is killed after 45 s, and not after 10.

**Test.** `TestDownWaitsForADrain` in `internal/dev/e2e/operations`.
