# The manual's edits of a small topology invented moves

**Class:** promise. **State:** fixed.

**Found by** a model that tested the fixes to import and the files independently.

**How it showed.** After the runbook's move on five machines, the status named a second, false one. With a root added on a new machine beside the other roots, it invented a move or hid one.

**Cause.** The file names no racks, so [the machines' order is read back](an-added-root-renumbered-the-racks.md) from its nodes. A move can leave a machine with only its root, which then did not count, and an added root could count.

**Fix.** A root's machine counts if the replica that its second turn brought has moved, which its port shows. A root after the other nodes never counts, and the manual now adds it there.
A root among the first nodes has no fix: three machines with one added there can give the very nodes and addresses that a9136c6 wrote for four machines and two roots, which do need the move. The runbook says to put it last.

The deduction has since been replaced: the topology [records each node's rack](../refusing-in-place-of-guessing-at-launch.md), and without that the status says that racks are unknown.

**Test.** `TestARootAmongTheFirstNodesInventsNoMove` in `internal/launch/cluster`, `TestRacksThatAreNotStatedAreUnknown` in `internal/model/topology`, and `TestAReplicaThatSharesARackIsNamedAndCanBeMoved` in `internal/dev/e2e/operations`.
