"""Checks that each reader gets the times and values that lie beside each of three Parquet files.

Usage: readers.py FOLDER
"""

import sys

import duckdb
import fastparquet
import numpy as np
import pandas as pd
import polars as pl
import pyarrow.parquet as pq

STALE_NAN = 0x7FF0000000000002
COLUMNS = ["timestamp", "value", "stale"]
READERS = {
    "duckdb": lambda path: duckdb.read_parquet(path).to_arrow_table(),
    "pyarrow": lambda path: pq.read_table(path, page_checksum_verification=True),
    "pandas": lambda path: pd.read_parquet(path, columns=COLUMNS),
    "polars": pl.read_parquet,
    "fastparquet": lambda path: fastparquet.ParquetFile(path).to_pandas(COLUMNS),
}

for name in ["plain", "default", "thorough"]:
    base = f"{sys.argv[1]}/{name}"
    times, bits = np.fromfile(base + ".timestamp", "i8"), np.fromfile(base + ".value", "u8")
    for reader, read in READERS.items():
        try:
            table = read(base + ".parquet")
        except NotImplementedError:  # it says that it lacks split values, and does not crash
            assert reader == "fastparquet" and name != "plain", (reader, name)
            rest = fastparquet.ParquetFile(base + ".parquet").to_pandas(["timestamp", "stale"])
            assert np.array_equal(rest["timestamp"].values.astype("datetime64[ms]").view("i8"), times), "timestamp"
            continue
        column = table["timestamp"]
        got = column.values if isinstance(column, pd.Series) else column.to_numpy()
        assert np.array_equal(got.astype("datetime64[ms]").view("i8"), times), (reader, name, "timestamp")
        assert np.array_equal(table["value"].to_numpy().view("u8"), bits), (reader, name, "value")
        assert np.array_equal(table["stale"].to_numpy(), bits == STALE_NAN), (reader, name, "stale")
