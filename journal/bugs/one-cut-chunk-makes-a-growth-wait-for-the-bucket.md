# One cut chunk makes a growth wait for the bucket

**Class:** hang. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** A day is archived, and the bucket goes down. Six hours of one series are deleted from that day. `sluice grow` does not return, a list of all series gets 503, and deleted labels stay on the disks.

**Cause.** The purge that drops the other half from the stub must also cut that chunk (`store/output.go`), and fails as a whole. The sweep and lists fetch the chunk to see whether it has a sample.

**Fix.** None was tried. The chunk's summary has its first time.

**Test.** No test yet.
