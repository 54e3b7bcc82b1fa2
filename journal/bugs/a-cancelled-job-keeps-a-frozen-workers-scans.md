# A cancelled job keeps the scans of a frozen worker for 8 s

**Class:** promise. **State:** open.

**Found by** a model that tested the nightly export independently.

**How it showed.** A leaf runs a task of an export in the cluster, and freezes. Then the client is killed. Four storage nodes each kept 2.6 MB for 8.5 s, where the manual promises a second. With a frozen root that relayed tasks, sound workers kept theirs for 7.5 s. Nothing is wrong or lost.

**Cause.** A parent tells its grandchildren of a cancellation that its child does not acknowledge. But a task is a call, and its worker is the root of its own tree, with an id that no other server knows. So only the silence of the links frees its scans.

**Fix.** None was tried. The relaying root could draw that id, and tell the leaves and storage nodes. That needs a new message between the nodes, and would leave the case of a frozen root.

**Test.** `TestACancelledJobFreesTheScansOfAFrozenWorker` in `internal/dev/e2e/bucket`, which is expected to fail.
