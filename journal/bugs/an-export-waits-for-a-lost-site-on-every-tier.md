# An export waits for a lost site on every tier

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** An export to files or a bucket took 6 s longer if another site or a link was lost while it ran. Exports that began later took 0.8 s longer. Every answer was right.

**Cause.** Each such export asks for the cluster's lineage, which is gathered down the tree of all servers. A server that was lost between its own report and those of its descendants was waited for as if it were still gathering.
If a shard then had only one quick answer, the whole tree was asked again, and each of its four tiers waited 1.5 s for the lost site. Even the quick pass waited 0.1 s on each.

**Fix.** A server that gathers is asked about itself every 0.4 s. The quick pass skips the sites that are known to be silent, and replicas that were late are then asked directly.

**Test.** `TestAServerThatIsLostWhileItGathersIsNotWaitedFor`, `TestTheLatestLineageComesInTimeDespiteFrozenNodes` and `TestTheLineageDoesNotWaitForASilentSite`.
