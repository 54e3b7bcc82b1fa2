# Stale settings can still reach a shard

**Class:** loss. **State:** open.

**Found by** the model that fixed the bugs around it, by reading.

**How it showed.** The retention is raised, or an archive set, in all files but one. That node restarts on an empty disk, joins replicas that all run cbf88cf3, or is a query server. It goes by its own file. One such replica is outvoted.

**Cause.** Only a spare asks its shard for these settings, and cbf88cf3 cannot tell them.

**Fix.** None was tried. The map would have to hold the settings.

**Test.** No test yet.

An independent tester (a model) showed one more way. A seated spare whose folder is emptied while it runs writes its `seat` again, but not its `settings`. After a restart it goes by its own stale file, and two such spares move the shard's cutoff.
