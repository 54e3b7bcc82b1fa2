# `--absent -9999` missed `-9999.0`

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested imports and exports independently.

**How it showed.** pandas writes the marker as `-9999.0`, and it was saved as a reading. `--absent -999.9` missed a 32-bit column, which holds -999.9000244140625.

**Cause.** Only texts were compared.

**Fix.** A marker that is a number is also compared as one, rounded to the column's precision. A column of 64 bits is not compared with the rounded marker, since that may be a real reading there.

**Test.** `TestAMarkerThatIsANumberMatchesAnySpelling` in `internal/format/mapping`, and `TestArrowsTypesAreRead` in `internal/transfer/upload`.
