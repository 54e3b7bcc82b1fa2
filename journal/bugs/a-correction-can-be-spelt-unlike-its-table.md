# A correction could be read in another spelling than its table

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model). 94bc2de8 has it too, unless noted.

**How it showed.** Each part was saved with exit status 0, and with `--replace` could overwrite the wrong sample.

| The whole table | Its correction | Was read as |
|---|---|---|
| Commas between cells, and `"987,5"` beside `1.250` | only `1.250` | 1.25, and not 1250 |
| `2027-05-14 08:00-18:00` and `18:00-08:00` | only the night | a time with the offset -08:00 |
| Times of day from Access, up to `1899-12-31 00:00` | only that row | 00:00, and not 24:00 |
| Autumn's quarter-hours, with `--repeated-hour rows` | the first 02:15, and 03:00 | the second 02:15 |

**Cause.** Spellings are [learnt from the rows](../import-by-a-stated-mapping.md), and each of these parts is also a common table with the other meaning.

**Fix.** Of a table and its part, the rarer one is refused until its spelling is stated. A lone `1.250` and a lone `18:00-08:00` are common, so their whole tables ask for `--decimal` and `--after-dash`. A table with only `1899-12-31 00:00` is rare, so it asks for `--day-start`.

`--repeated-hour rows` had said two things: that no sort has moved a row, and that none is left out. Only the first holds for a correction. The second is now `unbroken`, which a mapping file may not keep.

Four more cases were nearby. A part of a table with three zones' offsets could pass for ranges. `--after-dash offset` was overruled by some rows, and not by others. `--day-start 00:00` moved only a lone 24:00 of Access. And a mapping's `"repeated_hour": "first"` made a lone correction of the second pass replace the first.

**Test.** `TestACorrectionIsSpeltAsItsTableWas` and `TestAFeedsMappingDoesNotPlaceALoneCorrectionInTheRepeatedHour` in `internal/importer`. `TestEachTableGivesItsSamplesOrACommandThatDoes` in `internal/cli` now also imports each table's rows one at a time.
