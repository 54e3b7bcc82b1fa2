# The probe of a killed export stayed open on MinIO

**Class:** promise. **State:** fixed before any release.

**Found by** a random schedule of `internal/dev/exportsim`, which left an upload in 22 of 200 runs.

**How it showed.** Before it resumes a single file, a run probes the store with an upload of three bytes. Its key ended in a random text, and the next run was to find it by the prefix. MinIO lists only uploads whose whole key is the prefix. So if the run was killed in the probe, that upload stayed until the store expired it.

**Fix.** The probe's key is fixed, and the next run lists it by itself. Two runs may share the key, since each has its own upload. The file's own key would need no second listing, but a store that takes parts of any size would then put the probe in place of the export.

**Test.** `TestTheProbeOfAKilledRunIsAbortedOnAStoreThatListsNoUploads` in `internal/dev/exportsim`.
