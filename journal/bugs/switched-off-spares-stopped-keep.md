# Spares that were switched off stopped `backup --keep`

**Class:** sound work refused. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A cluster with an archive had 220 drained spares on a machine that was switched off. Every replica was ready, but `backup --keep` exited with 1 after 121 s, and removed no day file.

**Cause.** Before a removal, the root asks each storage node what the stores in its `overridden` folder read. It asked eight at a time, a bound that was chosen for the replicas' large answers, and waited 5 s for each silent spare. The route sent no heartbeats, so the client gave up after a minute.

**Fix.** Those calls have a bound of their own, 256, and the route sends heartbeats, so no size of cluster meets the client's limit. The same backup now takes 2 s on a busy machine.

Beside a replica that is down, the run also exited with 1, although its backup was whole and nothing needed was removed. It now warns, and leaves the day files to a later run. A node that answers but cannot read its `overridden` folder still fails the run, since no alert would name that.

A node that did not serve the call was taken for one of cbf88cf3, and passed over. But a node that is starting says the same, and so does one whose topology file has no archive. The second now answers, and the first counts as away.

**The same mistake elsewhere.** Of the other calls to all nodes, the canvass for the map and the archive's marks ask 256 at a time. Sharing tokens asks one node for each 8 MiB of the root's memory, since each may answer with all tokens. That is eight on the smallest root, where 220 silent nodes would hold `token add` for 84 s.
It now first finds the silent ones with an empty call, one for each MiB.

**Test.** `TestSparesThatAreSwitchedOffAreWaitedForTogether` in `internal/storage/archive`, `TestKeepBesideADeadReplicaOnlyWarns` in `internal/dev/e2e/bucket`, and `TestSilentNodesDoNotHoldUpTheSharingOfTokens` in `internal/storage/placer`.
