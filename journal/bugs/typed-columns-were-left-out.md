# Columns of nulls, 16-bit floats and some decimals were left out

**Class:** loss. **State:** fixed.

**Found by** a model that tested imports and exports independently.

**How it showed.** In a folder of 12 Parquet files, one had only nulls for `kvar`, and none of the other days' 44 readings was saved. Parquet's 16-bit floats, and Arrow's decimals of 32, 64 and 256 bits, were not read.

**Cause.** The converters called these types unreadable, and an unreadable cell counted as a null. Reading each file by itself had already ended the loss of the other days.

**Fix.** They are read, and so is Arrow's binary. A column that is read in one file and has an unreadable type in another stops the import.

**Test.** `TestArrowsTypesAreRead` and `TestParquetsTypesAreRead` in `internal/transfer/upload`.
