# Formatted founders with a longer log take their shard back

**Class:** loss. **State:** open.

**Found by** a model, as the limit of [its own fix](a-rebuilt-map-seated-formatted-founders.md).

**How it showed.** A shard has moved off its first nodes. Those are formatted with `sluice init` and started alone, so they found the shard a second time. An override then rebuilds the map. If the false shard's roster has a later term and index than the real one's last move, the map seats the founders. Exports then say `complete` without the shard's data, and the real replicas leave their seats. Only the map's part has been reproduced with such a log.

**Cause.** Every founding history has the same id. The map gets the same report as if the shard had really moved back to its founders.

**Fix.** None yet. Each founding needs an id of its own, in the log, the reports and the layout. Until then, never run `sluice init` for a node of a cluster that has been in use: start it on an empty folder.

The real replicas would also have erased their disks. Now a replica moves its disk to `data_dir/overridden` if two of the voters that release it are founders which its own log has retired. That is no proof of descent. If two founders really return before the replica is released, as in a quick drain of two nodes, it keeps a needless copy. A replica still erases its disk if it has lost its log, or if the false shard has moved off two founders before it asks.

Setting aside every disk without such a proof was rejected: the voters trim their logs, so most replaced nodes that return would keep a whole store, with samples that have since been deleted.

**Test.** `TestARebuiltMapSeatsNoFormattedFoundersWithALongerLog` in `internal/storage/placer`, expected to fail. `TestADiskIsSetAsideIfRetiredFoundersHaveItsShardAgain` in `internal/storage/replica` shows that the disk is kept.
