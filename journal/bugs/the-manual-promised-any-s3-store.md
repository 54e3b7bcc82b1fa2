# Two stores that speak S3 could not work, and nothing said so

**Class:** promise. **State:** fixed.

**Found by** a model that compared the code with the stores' and formats' own documents.

**How it showed.** It was found by reading, and neither store was run. Google Cloud Storage has no `If-Match` on writes, and would have given a bare 403, or the advice to upgrade it. Amazon's directory buckets take no `Content-MD5` on a part.

**Cause.** The manual took it that any store with that protocol will do.

**Fix.** Both are [refused by name](../what-a-stores-answer-proves.md#where-stores-differ), before any request, and [the manual](../../docs/buckets.md#which-stores) lists the stores. A probe would end in that 403, or pass and leave the parts to fail. Signatures also no longer cover `Accept-Encoding`, which gateways rewrite.

**Test.** `TestStoresThatCannotTakeAnExportAreRefusedByName` and `TestNoSignatureCoversWhatGatewaysRewrite` in `internal/base/s3`.
