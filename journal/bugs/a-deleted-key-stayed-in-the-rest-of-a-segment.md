# A deleted series' labels stayed in what was left of a split segment

**Class:** promise. **State:** fixed.

**Found by** a model that read the code for leads.

**How it showed.** In a test of the store, a segment of 20 days was split a front at a time. A rest of 38 KB was too small to be worth moving. Its directory still named series of the front 40 minutes after they were deleted, and would have until the rest expired.

**Cause.** A rest keeps the whole segment's directory, with a key for each page, and the manifest has the last key of the front. A deletion rewrites only segments in which it finds samples, and the rest had none of those series.

**Fix.** Any deletion in its times has a rest rewritten, without an inspection, once it is no longer being split. The new file has no front, so that happens once.

A first test deleted all series of the front at once, and passed. It took the deletion of single series that the directory names.

**Test.** `TestADeletedKeyLeavesWhatIsLeftOfASegment` in `internal/storage/store`.
