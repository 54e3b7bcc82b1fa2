# An upgrade from a9136c6 sets aside every store of a shard that once had an override

**Class:** loss. **State:** fixed.

**Found by** a model that tested the store independently.

**How it showed.** Under a9136c6, an override gave up an absent replica. The shard became whole, and took more writes. After `sluice down` and `up` with this release, all three replicas moved their stores to
`overridden`, and waited for each other without end: "no snapshot: this replica is behind too". An override was ignored. Node by node, each replica set its store aside and copied a peer's. Commit 3d8839f opens the same disks.

**Cause.** `checkEra` takes the era from the term of the log's entry at the store's index, and demands that era's file in the store. a9136c6 raised terms in the same way, but wrote no such file.
A replica of that release also gets such terms from an upgraded peer that takes an override. The first try did not show it, since a9136c6 begins no era if no replica is absent.

**Fix.** The log's state has a flag which says that its store has had the files of its eras, and only then do the log's terms count. A log without the flag first gives the store the file that it lacks, and then gets the flag. Older releases drop the flag when they write the state, so it is also right after going back. The shard's version would have done nearly as well, but it rises whether or not the file could be written.

**Test.** `TestAnUpgradeKeepsTheStoresOfAShardThatOnceHadAnOverride` in `internal/dev/e2e/upgrade`.
