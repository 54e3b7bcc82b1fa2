# A copy's root blocked the original

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A rehearsal ran on copies of a cluster's disks, with its topology file beside the original's, and took a write while a replica was down. When the original's root restarted, all its replicas blocked. No release had this.

**Cause.** Both roots kept their floors in one file, which was named by folder and node. It held the cluster's id, but a copy has the same. Two clusters with different ids would have overwritten each other's file.

**Fix.** The file's name has the cluster and the copy.

**Test.** `TestClustersAndTheirCopiesShareNoFile` in `internal/confirmed`.

**Cost.** None.
