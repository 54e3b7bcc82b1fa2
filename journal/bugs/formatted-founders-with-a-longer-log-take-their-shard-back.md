# Formatted founders with a longer log take their shard back

**Class:** loss. **State:** fixed before any release.

**Found by** a model, as the limit of [its own fix](a-rebuilt-map-seated-formatted-founders.md).

**How it showed.** A shard has moved off its first nodes. Those are formatted with `sluice init` and started alone, so they found the shard a second time. An override then rebuilds the map. If the false shard's roster has a later term and index than the real one's last move, the map seats the founders. Exports then say `complete` without the shard's data, and the real replicas leave their seats. Only the map's part has been reproduced with such a log.

**Cause.** Every founding history has the same id. The map gets the same report as if the shard had really moved back to its founders.

**Fix.** [Each founding has an id](../an-id-for-each-founding.md). The map takes no report of another, an override that meets two refuses until an operator chooses, and only a disk of the voters' own founding is erased.

**Test.** `TestARebuiltMapSeatsNoFormattedFoundersWithALongerLog` in `internal/storage/clustermap`, `TestADiskOfAnotherFoundingIsNeverErased` in `internal/storage/replica`, and `TestAnOperatorChoosesBetweenTwoFoundings` in `internal/dev/e2e/healing`.
