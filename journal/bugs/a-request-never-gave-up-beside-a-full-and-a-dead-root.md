# A request never gave up beside a full root and a dead one

**Class:** hang. **State:** fixed.

**Found by** a model that tested the nightly export independently.

**How it showed.** Slow readers filled one root, and the other was down. An export that named both still retried after 32 minutes, where one with only the full root gave up after the promised 30.

**Cause.** A request gives up once every server in a row has failed after its patience. Each refusal for memory renewed the patience for the dead root, which then reset that count.

**Fix.** Such a refusal renews it only in the first 30 minutes. The request ends `--retry-for` after that, with the last server's error, as the same run then showed.

**Test.** `TestARequestGivesUpBesideAFullServerAndADeadOne` in `internal/transfer/fetch`, on a simulated clock.
