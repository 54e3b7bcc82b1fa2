# `export_to` took a host with a dotted İ for a listed one

**Class:** security. **State:** fixed.

**Found by** a model that tested exports to buckets.

**How it showed.** `export_to` listed `http://minio.invalid/lake/`. A root said that it might write to `http://mİnio.invalid/lake/x`, with U+0130, which Go dials as `xn--minio-8fd.invalid`. So the read token was enough to have a part sent to a host that was not listed. Only the check was run.

**Cause.** `strings.ToLower` turns İ into i.

**Fix.** Only ASCII letters are lowered. Tasks use the same check.

**Test.** `TestIsBelow` in `internal/base/s3`.
