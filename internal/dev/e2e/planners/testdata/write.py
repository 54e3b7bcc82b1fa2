"""Writes one small table in the types and layouts of planners' tools, into the folder argv[1].

Each holds kw = 1.5 and -2.25 for the meter 7 and kw = 3 for the meter 8, at 10:00, 11:00 and
10:00 in Oslo on 3 January 2027, and an empty cell for the meter 8 at 11:00.
"""
import datetime as dt
import decimal
import os
import sys

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.feather as feather
import pyarrow.parquet as pq

os.chdir(sys.argv[1])
local = [dt.datetime(2027, 1, 3, hour) for hour in (10, 11, 10, 11)]
utc = [t - dt.timedelta(hours=1) for t in local]
meters, kw = [7, 7, 8, 8], [1.5, -2.25, 3, None]
names = [str(m) for m in meters]
decimals = [None if v is None else decimal.Decimal(v) for v in kw]


def table(meter=names, value=kw, **times):
    return pa.table({**(times or {"at": local}), "meter": meter, "kw": value})


tables = {
    "plain": table(),
    "seconds": table(at=pa.array(local, pa.timestamp("s")), meter=pa.array(meters, pa.uint64())),
    "zoned": table(at=pa.array(utc, pa.timestamp("ns", "Asia/Tokyo")), value=pa.array(kw, pa.float32())),
    "decimal": table(value=pa.array(decimals, pa.decimal128(30, 4)), meter=pa.array(meters, pa.int16())),
    "dictionary": table(meter=pa.array(names).dictionary_encode(), at=[t.isoformat() for t in local]),
    "views": table(meter=pa.array(names, pa.string_view()), ts=[int(t.replace(tzinfo=dt.UTC).timestamp()) for t in utc]),
    "date-time": table(day=[t.date() for t in local], at=[t.time() for t in local]),
    "date-hour": table(day=[t.date() for t in local], hour=pa.array([t.hour for t in local], pa.int32())),
    "nested": table().append_column("tags", pa.array([[1], [], None, [2, 3]])),
    "map": pa.table({"labels": pa.array([[("meter", m), ("x", None)] for m in names], pa.map_(pa.string(), pa.string())),
                     "timestamp": local, "kw": kw}),
}
for name, t in tables.items():
    pq.write_table(t, name + ".parquet", row_group_size=3)
    feather.write_feather(t, name + ".arrow", chunksize=3)
pq.write_table(table(at=utc), "spark.parquet", use_deprecated_int96_timestamps=True, store_schema=False)
pq.write_table(tables["zoned"], "zoned-int96.parquet", use_deprecated_int96_timestamps=True)
pq.write_table(table(), "local-int96.parquet", use_deprecated_int96_timestamps=True)
pq.write_table(table(), "v2.parquet", data_page_version="2.0", compression="zstd", use_dictionary=False)
pq.write_to_dataset(table(), "partitioned", partition_cols=["meter"])
with pa.ipc.new_stream("stream.arrows", table().schema) as stream:
    stream.write_table(table())
table().to_pandas().set_index("at").to_parquet("pandas.parquet")
table().to_pandas().sample(frac=1, random_state=1).to_parquet("pandas-shuffled.parquet")
table().to_pandas().to_csv("pandas.csv")
frame = pl.from_arrow(table()).with_columns(pl.col("meter").cast(pl.Categorical))
frame.write_parquet("polars.parquet")
frame.write_ipc("polars.arrow")
frame.write_ipc_stream("polars.arrows", compression="zstd")
duckdb.sql("COPY (SELECT \"at\", meter::INT AS meter, kw::DECIMAL(8, 2) AS kw FROM 'plain.parquet') TO 'duckdb.parquet'")
