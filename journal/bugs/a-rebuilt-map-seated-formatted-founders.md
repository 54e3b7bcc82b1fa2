# A rebuilt map seated founders that had been formatted again

**Class:** loss. **State:** fixed before any release.

**Found by** a model that had not written the code, when an end-to-end test of this case failed once.

**How it showed.** Shard 0's retired first nodes were formatted and started alone. An override then ran while the real replicas were starting. In about one run of four, the real replicas emptied their disks, and exports were complete and empty.

**Cause.** The override rebuilt the map with the true id and layout, and then applied the replicas' reports. Those included the false shard's. Its terms are drawn anew, so its roster could pass for later than the last move, and the layout followed it.

**Fix.** At first the map ignored a roster of a founding history that has a later term than the last move, but an earlier index. One log cannot have both.
A false shard that has taken more entries than the real one had at its last move [still passed](formatted-founders-with-a-longer-log-take-their-shard-back.md), so [an id for each founding](../an-id-for-each-founding.md) has replaced that rule.

**Test.** `TestARebuiltMapSeatsNoFormattedFoundersWithALongerLog` in `internal/storage/clustermap`.
