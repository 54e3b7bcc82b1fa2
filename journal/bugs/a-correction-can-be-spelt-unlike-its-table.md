# A correction can be read in another spelling than its table

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model). 94bc2de8 has it too, unless noted.

**How it showed.** Each part is saved with exit status 0, and with `--replace` can overwrite the wrong sample.

| The whole table | Its correction | Is read as |
|---|---|---|
| Commas between cells, and `"987,5"` beside `1.250` | only `1.250` | 1.25, and not 1250 |
| `2027-05-14 08:00-18:00` and `18:00-08:00` | only the night | a time with the offset -08:00 |
| Times of day from Access, up to `1899-12-31 00:00` | only that row | 00:00, and not 24:00 |
| Autumn's quarter-hours, with `--repeated-hour rows` | the first 02:15, and 03:00 | the second 02:15 |

**Cause.** Spellings are [learnt from the rows](../import-by-a-stated-mapping.md), and each of these parts is also a common table with the other meaning.

**Fix.** None was tried, for lack of time. Refusing the whole table until the spelling is stated would mend the first three, as it did for `--clock-digits`. A drafted mapping already keeps the decimal mark. The fourth needs `--replace` to refuse a single pass of that hour.

**Test.** `TestACorrectionIsSpeltAsItsTableWas` in `internal/importer` is expected to fail.
