"""Prints each metric's rows, sum and last minute, as DuckDB reads them from a bucket.

DuckDB's own extension for S3 is a download, so pyarrow fetches the bytes for it.
"""
import json
import sys

import duckdb
from fsspec.implementations.arrow import ArrowFSWrapper
from pyarrow.fs import S3FileSystem


class Bucket(ArrowFSWrapper):
    protocol = "bucket"

    @classmethod
    def _strip_protocol(cls, path):
        return path.removeprefix("bucket://")


endpoint, prefix = sys.argv[1:]
store = S3FileSystem(endpoint_override=endpoint, region="us-east-1")
manifest = json.load(store.open_input_stream(f"{prefix}/_manifest.json"))
duckdb.register_filesystem(Bucket(store))


def totals(files):
    rows = duckdb.read_parquet(files).aggregate(
        "coalesce(__name__, ''), count(*), sum(value), max(epoch(timestamp)) % 86400 / 60", "__name__")
    return {name: {"Rows": n, "Sum": total, "LastMinute": last} for name, n, total, last in rows.fetchall()}


named = totals([f"bucket://{prefix}/{file['name']}" for file in manifest["files"]])
assert named == totals(f"bucket://{prefix}/*.parquet"), "the pattern matches other files than the manifest names"
print(json.dumps(named))
