# A signal could reach a process that had reused a node's id

**Class:** promise. **State:** fixed.

**Found by** reading every place that sends a signal, since a busy test machine reuses ids within minutes. It was not seen to happen.

**Cause.** `sluice down` checked that a process held the node's lock, and then signalled its id. The node could end in between, above all between SIGTERM and the SIGCONT that follows.
Four end-to-end tests signalled or probed ids that they had read earlier. The outside check took a handle on a recorded id without looking whose that was.

**Fix.** The launcher takes a pidfd first, then checks, and signals through the pidfd. The tests use the launcher. The outside check compares the command line once it has the handle.
Systems without pidfds keep the short gap. The scripts send no signals; `bench-backup` only asks whether its own child still runs.

**Test.** None forces a reuse within those microseconds. The tests in `internal/dev/e2e/lifecycle_test.go` put a stranger's id into a cluster's files, and require that it survives.
