# A wrong secret, a missing right and a wrong clock all said "Forbidden"

**Class:** promise. **State:** fixed.

**Found by** a model that compared the code with the stores' and formats' own documents.

**How it showed.** Each gave "403 Forbidden: Forbidden". An expired token gave "400 BadRequest: Bad Request".

**Cause.** The first request was a `HEAD`, whose answer has no body, and so no code. The library corrects a wrong clock only on a further try, and its retries are off.

**Fix.** The first refusal now carries the store's code. Requests are [signed by the `Date` of the store's answers](../what-a-stores-answer-proves.md#where-stores-differ), since the library's correction leaves presigned parts out.

**Test.** `TestARefusedHeadNamesItsCause` and `TestAWrongClockIsCorrected` in `internal/base/s3`, and `TestTheFirstRefusalNamesItsCause` in `internal/dev/exportsim`.
