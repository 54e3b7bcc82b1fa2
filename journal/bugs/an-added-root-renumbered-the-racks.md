# An added root hid a shared rack, or invented one

**Class:** promise. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** With a root added on a storage machine, the status named no move for a file that needed two, and two for a sound one. A small cluster on nine machines got a false alert without any edit.

**Cause.** Machines were numbered by their first nodes in the file, and a root counted whenever its machine had other nodes.

**Fix.** The first node of each machine was given the same port. A root does not count if another node of its machine has that one, and a machine with only a root counts if the turn ended before it came back. A first try took the numbering under which most nodes followed each other; it still failed 80 cases of the test, and moves that had been made misled it.

The deduction has since been replaced: the topology [records each node's rack](../refusing-in-place-of-guessing-at-launch.md), and without that the status says that racks are unknown.

**Test.** `TestARootAmongTheFirstNodesInventsNoMove` in `internal/launch/cluster`, `TestRacksThatAreNotStatedAreUnknown` in `internal/model/topology`, and `TestAReplicaThatSharesARackIsNamedAndCanBeMoved` in `internal/dev/e2e/operations`.
