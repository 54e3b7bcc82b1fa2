# A failed `sluice up` changed the addresses of running nodes

**Class:** promise. **State:** fixed.

**Found by** a model that tested [the fix for taken ports](a-stopped-cluster-loses-its-ports.md) independently. That fix brought it, and no release has it.

**How it showed.** A folder's nodes were run by hand, with `sluice storage` and `sluice query`. `sluice up` took them for strangers, wrote new ports into `topology.json` and `cluster.json`, and failed on the disks' locks.
Both files then named ports on which nothing ran, the root's too. The last release failed and changed nothing.

**Cause.** The move was saved before the start, as the nodes read the file, and was never taken back.

**Fix.** A start that fails, for any reason, puts the earlier addresses back and says so.

**Test.** `TestAFailedUpMovesNoNode` in `internal/dev/e2e`.
