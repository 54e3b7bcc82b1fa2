# An export failed with `ExpiredToken`, though new keys lay in the credentials file

**Class:** promise. **State:** fixed.

**Found by** a model that compared the code with AWS's library.

**Cause.** After an expiry the client emptied the library's cache. But the library reads the shared file once, and gave the same keys again.

**Fix.** Keys that came from that file are read from it for each signature. Loading the settings again after a refusal would miss the parts: a server sends those, and the client that signs never sees their answers. A file without keys, as in the middle of a rewrite, leaves the last ones in use.

**Test.** `TestCredentialsAreRenewed` in `internal/base/s3`.
