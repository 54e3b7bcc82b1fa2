# With a flag for columns, a restore brought deleted samples back

**Class:** wrong answer. **State:** fixed.

**Found by** a model that followed up leads in the handling of files.

**How it showed.** `import --label-column feeder` of two Parquet backups saved 100 samples that were deleted between them, with exit status 0.

**Cause.** Such a flag makes plain tables of exports, and they were then never looked at as backups.

**Fix.** They are compared as exports first, and the import stops if the later one lacks samples. It cannot leave those out, since the flags may give the rows other series than the export has.

**Test.** `TestFlagsForColumnsBringNoDeletedSampleBack` in `internal/transfer/upload`.
