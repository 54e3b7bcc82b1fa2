# Parquet footers departed from the format in three fields

**Class:** promise. **State:** fixed.

**Found by** a model that compared the code with the stores' and formats' own documents.

**How it showed.** It was found by reading `parquet.thrift`, and no reader was misled. Floats lacked `nan_count`, so a reader that follows the text must expect NaNs everywhere. A label's column did not list the `RLE` of its levels, and the version was not 1.

**Cause.** Sluice writes its own footers, and the readers in its tests need none of the three.

**Fix.** Footers have all three. Bounds are still left out beside a NaN.

**Test.** `TestFooterFollowsTheFormat` in `internal/format/parquet`.
