# A control character in a prefix broke an export's listings

**Class:** promise. **State:** fixed.

**Found by** a model that compared the code with the stores' and formats' own documents.

**How it showed.** With U+0001 in the prefix, MinIO's listing was tried again until the patience ended. On SeaweedFS, Sluice took its own record for a stranger's file.

**Cause.** We took it that any UTF-8 key comes back in a listing. XML cannot carry most control characters.

**Fix.** Such a location is refused when it is parsed, as is one with U+FFFE or U+FFFF.

**Test.** `TestExportUsage` in `internal/cli`.
