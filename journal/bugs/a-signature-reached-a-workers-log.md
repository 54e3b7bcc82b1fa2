# A part's signature could reach a worker's log

**Class:** security. **State:** fixed.

**Found by** a model that tested exports to buckets.

**How it showed.** A made-up answer refused a part, and quoted its signature in the `<Message>`. The worker logged it. That signature lets anybody send the part.

**Cause.** The store's message was passed on as it came.

**Fix.** The values of a signature's parameters, and anything as long as a signature or a token, are cut from a store's refusals and from errors of the connection.

**Test.** `TestNoErrorQuotesASignature` in `internal/base/s3`.
