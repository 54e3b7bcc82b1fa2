# The fixes to tokens and slots had six faults

**Class:** security. **State:** fixed.

**Found by** an independent tester (a model), who read [those](revoked-credentials-can-still-work.md) fixes. The last three came with them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `revoke` exited 0, and a cut-off root served the token for 26 s more. | That root was only in its own topology file, so nobody told it or waited for it. | If any node knows of such a root, `revoke` waits out its lease. One to which no node has a link cannot be seen, but reads no samples either. | `TestARevocationOutwaitsARootThatOnlyItsOwnFileLists` |
| A revoked token read again after a return to copies, in a folder that had moved. | `revoked/` has a subfolder for each copy of a cluster, and a move makes a new copy. | Only credentials outside the cluster's folder can be shared, so only they have such subfolders. | `TestRevocationsMoveWithAClustersFolderButAreNotShared` |
| Sixteen connections that never read kept all scrapes out for minutes. | `/metrics` has 16 places of its own, and a stalled reader went only if the gate was full. | A scrape has 10 s. | `TestAScraperThatNeverReadsLosesItsPlace` |
| With a hung disk under its credentials, a root refused all named tokens. | It wrote `revoked/` under the lock that its lease needs. | It waits 2 s for that write, and then warns. | `TestKeepingRevocationsDoesNotHangWithItsDisk` |
| In a crowd, a reader that paused for 14 s lost the end of a PromQL answer. | net/http sends the last 4 KiB after the handler has returned, and those counted as a brief answer. | A request stays admitted until its connection is idle. | `TestTheEndOfALongAnswerIsNoBriefOne` |
| After a break that the root did not notice, a backup was refused 541 times by its own `--max-exports 1`. | A job had room for 18 light reads, and 16 dead ones held it. | It has room for 36. | `internal/model/token`'s test of a job's place |

The tester also took the ticket off a captured admin request, which then acted again. The operator's signature now covers Sluice's own headers (`TestASignatureIsGoodForOneRequest`).
