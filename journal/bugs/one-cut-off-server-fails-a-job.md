# One cut-off server failed a job

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Drop all packets between one of two leaves and storage. Each refresh of a stale export failed with "too few storage nodes answer", while plain exports were whole. So it did with the first of two roots cut off, and `sluice delete` then said "counting failed".

**Cause.** The status, and with it the lineage, is gathered down the tree, and a server that answered had the last word on its children. The client took the first root's answer. It had five loops of retries, and only those of exports asked a spare about a missing shard.

**Fix.** A server that reports two of its children as unreachable, or all, is doubted: its parent asks those itself. One silent child costs no quorum, so the usual dead node adds no wait.
In the client, the turn to a spare is now [part of what every failure goes through](../going-around-a-server.md). Going through all commands showed the same mistake in `status`, `machine list`, `cancel`, `override`, the lists and the question whether a bucket is the archive.
A deletion that a cut-off root has failed is withdrawn before it goes to the spare, since that root's calls may yet arrive.

**Test.** `TestAServerThatIsCutOffFromItsChildrenHidesNone` in `internal/httpapi/status`. `TestAPartialLineageIsNotBelievedBesideAWholeOne`, `TestAChangeIsWithdrawnFromACutOffServerAndGoesToASpare` and `TestAServerThatHasNotReachedTheOthersIsNotBelieved` in `internal/transfer/fetch`.

**Cost.** The status takes 1.5 s more if two children of one server are frozen. While a shard really is down, each root gathers it.
