# Ranges that overlap were taken for offsets

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A correction of autumn's repeated hour, with `01:00-02:00`, `02:00-02:00` and `02:00-03:00`, overwrote three other hours. Two days' peaks, `08:00-10:00` and `09:00-11:00`, landed 11 and 12 hours late.

**Cause.** [An earlier fix](a-lone-range-was-taken-for-an-offset.md) took it as evidence of offsets that the cells would overlap as ranges. But ranges of different days may overlap, and one may be empty.

**Fix.** The only evidence is now a cell that would last over 12 hours. Even then import asks if the user has stated a zone that lacks that offset.

**Test.** `TestRangesThatOverlapAreNotTakenForOffsets` in `internal/importer`.

**Cost.** Times without seconds and with a western offset need `--after-dash offset` if all of them lie in the 12 hours before that number, as from 17:00 to 05:00 in New York.
