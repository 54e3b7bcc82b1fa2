# Import's advice doubled each time of day

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the fixes to import and the files independently.

**How it showed.** A table of 70,000 meters had `timestamp`, with an offset, and `time`, and was ordered by time. Import stopped, and with the flags that it named, 05:00 was saved as 10:00.

**Cause.** The first rows were all at midnight, so the timestamps passed for dates. With both columns named, no row was checked to be a midnight.

**Fix.** A clock that repeats the row's own time of day changes nothing, and any other beside a whole time is an error, whatever the flags. Such a `timestamp` is joined with nothing unless the user says so.

**Test.** `TestAColumnThatRepeatsTheTimeOfDayIsNotAdded` in `internal/format/mapping`.
