# The step to version 5 is unsafe

**Class:** hang. **State:** open.

**Found by** an independent tester (a model).

**How it showed, and why.**

- Upgrade all but one root, and restart that one or freeze it for 2.5 s. All shards go to version 5. A server counts as old only if it says so within 1 s (`placer/tend.go`).
- Keep one replica old, upgrade the last root, take that root back, and upgrade the replica. The shard rises, since the map's `IsOpen` is never cleared. `token add` trusts the same flag.

**Fix.** None was tried. Every query server should answer as upgraded just before a shard rises.

**Test.** No test yet.
