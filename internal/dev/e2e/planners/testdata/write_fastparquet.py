"""Writes one table with pyarrow, and in several ways with fastparquet, into the folder argv[1]."""
import os
import sys

import pandas as pd

os.chdir(sys.argv[1])
rows = range(1001)
meters = [f"m{row % 200}" for row in rows]
frame = pd.DataFrame({
    "timestamp": pd.date_range("2027-01-03", periods=len(rows), freq="1min").astype("datetime64[ns]"),
    "meter": pd.Series(meters, dtype=object),
    "site": pd.Series([[None, "", "north"][row % 200 % 3] for row in rows], dtype=object),
    "kw": [row + 0.5 for row in rows],
})
categories = frame.assign(meter=pd.Categorical(meters, pd.Index(meters[:200], dtype=object)))
frame.to_parquet("pyarrow", engine="pyarrow")
frame.to_parquet("int96", engine="fastparquet", times="int96")
for compression in ("snappy", "gzip", "zstd", "lz4", "lz4_raw", None):
    categories.to_parquet(f"categories-{compression}", engine="fastparquet", compression=compression)
categories.to_parquet("groups", engine="fastparquet", times="int96", row_group_offsets=[0, 3, 500])
