# An `up` that still waited stopped the nodes of the next

**Class:** promise. **State:** fixed.

**Found by** a model that tested the operator's tools independently. It followed a lead: once, on a loaded machine, `down` and `up` had left three replicas stopped. That run left no log, so it may have had another cause.

**How it showed.** One `up` still waits for its nodes to be ready. From another shell come `down` and `up`. In 5 of 10 tries the second `up` failed with "storage-0-a exited". With the first held up briefly, it said "7 nodes are ready" in 5 of 5, and a second later no node ran.
Without a waiting `up`, 807 cycles of `down` and `up` under writes all came up.

**Cause.** `up` waits without the folder's lock, so that others can stop and start nodes. It saw the exit that `down` had caused, and asked for the lock to stop the other nodes. If the next `up` got the lock first, it stopped that one's.

**Fix.** Under the lock, it stops the cluster only if `cluster.json` still names one of the processes that it started.

**Test.** `TestTheCleanUpOfOneStartSparesTheNext` in `internal/dev/e2e`. It calls the clean-up itself, since no test can time the command's race.
