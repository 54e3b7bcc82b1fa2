# 24:00 in a Parquet `TIME` column landed a day early

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested imports and exports independently.

**How it showed.** DuckDB converted a CSV file with the hours 01:00 to 24:00. From Parquet, each day's last reading was saved at the start of that day.

**Cause.** A typed time of day was printed with a layout that wraps at 24 hours, and parsed again.

**Fix.** It is printed as 24:00:00. Arrow's times, and those that round up to midnight, take the same path. Typed dates are now printed without a time of day, so that they get the roles that they get in CSV.

**Test.** `TestParquetsTypesAreRead` in `internal/transfer/upload`.
