# A meter's id was saved as a reading

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tried files as people save them.

**How it showed.** Two files had one meter each, with an id of 18 digits. The id was saved as the reading 9.9e+17, and the two meters became one series. An id that pandas had written as `100234.0` became a reading too.

**Cause.** Content alone decided, and in such a file nothing shows that the number tells series apart.

**Fix.** [A whole number that a float cannot hold is a label](../what-a-column-is.md#what-made-up-files-showed). Import asks about one of 10 digits or more that never changes, and about an id with `.0`. It does not cut that off, since labels are kept as they are written.

**Test.** `TestALongNumberThatNeverChangesIsNoReading` and `TestAnIDThatBecameAFloatIsNoReading` in `internal/format/mapping`.
