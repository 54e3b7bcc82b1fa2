# Every export failed on a store that refuses its own quoted ETag

**Class:** promise. **State:** fixed.

**Found by** a model that compared the code with the stores' and formats' own documents.

**How it showed.** Users of Ceph report a 412 for a quoted ETag in `If-Match`. Behind a proxy that played that, the probe of the store passed. Then 100 writes got 412, and the export ended with `internal`: "the object has changed".

**Cause.** The client always sent the ETag with its quotes, and the probe tried only conditions that are false.

**Fix.** After a 412 the client [looks at the object](../what-a-stores-answer-proves.md#where-stores-differ). If the ETag holds, it tries that bare, and keeps the form. A store that refuses both is named. A setting would not do, since nothing would point to it. Ceph itself was not run.

**Test.** `TestTheQuirksOfStoresChangeNoResult` and `TestAStoreThatRefusesATrueConditionIsNamed` in `internal/base/s3`.
