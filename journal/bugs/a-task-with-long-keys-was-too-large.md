# A task with long keys passed the limit on parameters

**Class:** promise. **State:** fixed.

**Found by** a model that tested the clients independently.

**How it showed.** `--in-cluster` failed for good on 800 series with a label of 30,000 control characters: "the parameters take 1141847 bytes; the limit is 1048576". The client's own export succeeded.

**Cause.** The task for a range's further file carries four keys. Each is JSON in a form, and two are JSON within that, so a byte takes up to 11.

**Fix.** A task's form may have 3 MiB, with its memory reserved as before. That holds an export's own 1 MiB and several more such keys. Each gap of a partial export adds one, so many gaps at such keys still fail, with that message.

**Test.** `TestATaskMayBeLargerThanAnExportsParameters` in `internal/httpapi/task`.
