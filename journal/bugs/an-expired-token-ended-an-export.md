# An expired token or a throttled KMS ended an export

**Class:** promise. **State:** fixed.

**Found by** a model that compared the code with the stores' and formats' own documents.

**How it showed.** With session tokens of 3 s that could be renewed, three runs of three ended with `ExpiredToken`. One part with `ThrottlingException` ended a whole `--in-cluster` job. A proxy played both.

**Cause.** We took it that nothing expires if it is signed just before it is sent. But a signature dies with its token, and the library renews some kinds of credentials without a margin. Both errors come as a 400, which counted as final.

**Fix.** Credentials are renewed five minutes before their end, and again when the store calls them expired. The library's codes for throttling [are tried again](../what-a-stores-answer-proves.md).

**Test.** `TestCredentialsAreRenewed` and `TestNoPassingAnswerIsBelieved` in `internal/base/s3`.
