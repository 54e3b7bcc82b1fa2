# A stopped cluster lost its ports to a new one

**Class:** flaky test. **State:** fixed.

**Found by** the test suite, in two runs on a busy machine.

**How it showed.** Tests that stop a whole cluster and start it again failed now and then with "address already in use". A user's `down` and `up` could fail in the same way, and stayed failed until the user edited the topology.

**Cause.** A cluster takes a block of 32 ports in which nothing listens, out of about 800. Only a live node holds the block, so a new cluster took that of a stopped one about once in 800 times, and a run of the suite makes hundreds.
The tests had the same mistake for other programs: they listened on port 0, closed it, and handed the number to nginx, Prometheus or a store.

**Fix.** `up` guards its blocks at a restart too, and moves the nodes if a port is taken. Roots stay if they can, since clients know them. All other nodes move together: the stranger may be a copy of this cluster, with the same id, whose nodes would adopt one that stayed.
A test must keep its addresses, so the harness holds the guard from its first stop until the test ends. Every other program gets its port from the same package, `launch/ports`.

| Other option | Why not |
|---|---|
| A registry of claims in a file | Other users, containers and earlier releases do not read it, and the upgrade tests start clusters with those releases. They do respect the guard. |
| An address of 127/8 for each cluster | macOS has only one, and `localhost:PORT` would stop working. |
| A process that stays after `down` | `down` should leave nothing. |

`start` still fails and names the port, since the running peers know the old address. A root that moves needs its clients changed; `up` prints that.

**Test.** `TestUpMovesAClusterWhosePortsWereTaken` in `internal/dev/e2e`, and `TestAGuardHoldsABlockInWhichNothingListens`. `TestAPortInUseIsNamed` had demanded that `up` fail; it now demands the name, and a right export.
