# Silent spares stopped a cold start

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model), who tried the new [wait for most storage nodes](../silence-gives-up-nobody.md).

**How it showed.** Three machines were added to three, but not started yet. After a restart every shard waited for an operator. So it did beside one dead rack that had half of the nodes. cbf88cf3 was ready in 2 s.

**Cause.** The wait counted every spare, also one that had never run, and exempted one machine but not one rack.

**Fix.** The map lists the spares from `machine add` until they introduce themselves, and those do not count. Nothing waits for one rack alone.

**What did not work.** Inferring that from the layout: an added spare that is no placer. Every spare that has run is among the added ones, so former placers went on without three running spares. The control of [another case](healthy-spares-counted-as-retired.md) caught that.

**Cost.** Former placers on old disks do not wait for successors that they know only as unstarted. A placer of cbf88cf3 does not keep the list, so spares that were added before the upgrade ended count all the same.
A first start still needs the spares of the topology file if they are half of the nodes, on three machines: founders that were formatted again look just the same.

**Test.** `TestWhichSilentNodesStopAColdStart`.
