"""Prints the rows of an export as a planner's tool reads them, a JSON array each.

Usage: read.py duckdb|pyarrow|fastparquet parquet|arrow|csv PATH
"""

import glob
import json
import math
import struct
import sys

import duckdb
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

tool, kind, path = sys.argv[1:]

if kind == "arrow":
    table = pa.ipc.open_stream(path).read_all()
    table.validate(full=True)
    if tool == "duckdb":
        table = duckdb.from_arrow(table).to_arrow_table()
elif tool == "fastparquet":
    import fastparquet

    frame = fastparquet.ParquetFile(sorted(glob.glob(path + "/*.parquet"))).to_pandas()
    table = pa.Table.from_pandas(frame, preserve_index=False)
    # pyarrow takes pandas' NaN for a null.
    table = table.set_column(2, "value", pa.array(frame["value"].to_numpy(), from_pandas=False))
    table = table.set_column(1, "timestamp", table["timestamp"].cast(pa.timestamp("ms", "UTC")))
elif tool == "duckdb":
    source = duckdb.read_csv(path) if kind == "csv" else duckdb.read_parquet(path + "/*.parquet")
    table = source.to_arrow_table()
    # A filter is answered from the files' statistics, which must hide no row.
    for condition in ["value > 9", "value <= 0", "stale", "feeder = 'f1'", "feeder IS NULL", "series_id < 0"]:
        found = len(source.filter(condition).fetchnumpy()["stale"])
        wanted = duckdb.sql(f"SELECT count(*) FILTER ({condition}) FROM \"table\"").fetchone()[0]
        assert found == wanted, (condition, found, wanted)
elif kind == "csv":
    table = pa.csv.read_csv(
        path,
        parse_options=pa.csv.ParseOptions(newlines_in_values=True),
        convert_options=pa.csv.ConvertOptions(null_values=[""], strings_can_be_null=True),
    )
else:
    table = pa.parquet.read_table(path, page_checksum_verification=True)
    # Read as categories, a dictionary that holds a text twice gives wrong rows.
    categories = pa.parquet.read_table(path, read_dictionary=["labels", "feeder"])
    for name in ["labels", "feeder"]:
        assert categories[name].to_pylist() == table[name].to_pylist(), name

assert table.column_names == ["labels", "timestamp", "value", "stale", "series_id", "feeder"], table.schema
assert table["timestamp"].type.tz and table["value"].type == pa.float64(), table.schema
if tool == "pyarrow" and kind != "csv":  # Spark refuses nanoseconds and unsigned integers
    assert table["timestamp"].type == pa.timestamp("ms", "UTC") and table["series_id"].type == pa.int64(), table.schema
table = table.set_column(1, "timestamp", table["timestamp"].cast(pa.timestamp("ms", "UTC")).cast(pa.int64()))
for labels, time, value, stale, series_id, feeder in zip(*(column.to_pylist() for column in table.columns)):
    bits = "NaN" if math.isnan(value) else struct.pack(">d", value).hex()
    print(json.dumps([json.loads(labels), time, bits, stale, str(series_id), feeder]))
