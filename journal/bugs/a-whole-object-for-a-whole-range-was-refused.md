# A whole object was refused as the answer to a range that covers it

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** `--series-out` failed for every small night behind a gateway that answers such a range with 200, as HTTP allows.

**Cause.** A read demanded a `Content-Range`.

**Fix.** At offset 0 it also takes an answer with an ETag and exactly the wanted length.

**Test.** `TestAWholeObjectAnswersOnlyARangeThatCoversIt` in `internal/base/s3`.

**Cost.** None.
