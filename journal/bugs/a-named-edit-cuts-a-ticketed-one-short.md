# A named edit can cut a ticketed one short

**Class:** outage. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** A plain HTTP edit has been saved on one shard when a command edits the same samples on another. The first gets 503, and must be repeated. Two plain edits can do the same without the first root, or if one takes over 3 s, and any edit can on replicas that cannot tell what it was of.

**Cause.** Named edits take no [lease](ticketed-edits-fail-each-other.md), and no edit is atomic across shards.

**Fix.** None: the error is explicit, nothing is lost, and [the manual](../../docs/deleting.md#tickets) says so. To go on could undo a confirmed correction, and 428 would say that nothing was changed. The lease would put every request of an import in one line. The edit could leave out just the samples that the other has changed, but a store remembers only their series and span of time.

**Test.** `TestATicketedEditThatANamedOneOvertakesFailsAndSparesIt`. `TestATicketedEditThatANamedOneOvertakesIsSavedWholeOrNotAtAll` is expected to fail.
