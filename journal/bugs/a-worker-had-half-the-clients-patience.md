# With a slow store, `--in-cluster` never finished

**Class:** hang. **State:** fixed.

**Found by** a model that tested exports to buckets.

**How it showed.** The store confirmed each part after 9 s. From the client the export took 10 s. With `--in-cluster` the part was stored 24 times, and the job failed after 181 s.

**Cause.** `--retry-for` was halved twice, so a worker allowed 7.5 s of silence where the client allowed 15.

**Fix.** A worker has [the client's whole patience](../a-second-opinion.md), and each timeout doubles the silence that the next try allows. One long timeout would make a dead connection cost as much.

**Test.** `TestAWorkerIsAsPatientAsTheClient` in `internal/dev/exportsim`, and `TestASlowStoreGetsMoreTime` in `internal/base/s3`.
