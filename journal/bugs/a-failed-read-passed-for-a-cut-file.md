# A failed read passed for a cut or changed file

**Class:** promise. **State:** fixed.

**Found by** a model that compared the code with what S3 can answer.

**How it showed.** When the store refused to read an archived Parquet file, `verify` and `import` said that it was cut short, and import advised `--unchecked`.

**Cause.** The read of the footer dropped its error, in Parquet and in Arrow. Refusing each request in turn, and failing a stream at a hundred places, found more of the kind. A Parquet file whose first bytes could not be read "can't be read from a pipe". A failed look for a manifest made an export a lone file, which went in unverified. Half a line of JSON hid the error that had cut it. Import advised `--unchecked` after any failure of an export's read.

**Fix.** Each returns the read's error. CSV, `native`, gzip, zstd and manifests already did. The first form of the test refused a request once, and passed: the client tries again before it believes a refusal.

**Test.** `TestARefusedRequestIsNoDamage` and `TestAStreamThatFailsIsNoDamage` in `internal/transfer/upload`.
