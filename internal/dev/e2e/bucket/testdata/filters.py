"""Fails unless pyiceberg and Polars read the right rows of some tables, for each kind of filter and each choice of columns."""
import datetime, os, sys

import polars
from polars import col
from pyiceberg.table import StaticTable

DAY = datetime.date(2027, 1, 3)
NOON = datetime.datetime(2027, 1, 2, 12, tzinfo=datetime.UTC)
FILTERS = {
    "night = '2027-01-03'": col("night") == DAY,
    "night != '2027-01-03'": col("night") != DAY,
    "night >= '2027-01-03'": col("night") >= DAY,
    "night < '2027-01-03'": col("night") < DAY,
    "night in ('2027-01-03', '2020-01-01')": col("night").is_in([DAY, datetime.date(2020, 1, 1)]),
    "night is not null": col("night").is_not_null(),
    "night is null or series_id > 0": col("night").is_null() | (col("series_id") > 0),
    "night = '2027-01-03' or series_id > 0": (col("night") == DAY) | (col("series_id") > 0),
    """night = '2027-01-03' and "__name__" = 'kw1'""": (col("night") == DAY) & (col("__name__") == "kw1"),
}
SAMPLE_FILTERS = {
    "timestamp >= '2027-01-02T12:00:00+00:00'": col("timestamp") >= NOON,
    "night = '2027-01-03' and value > 3": (col("night") == DAY) & (col("value") > 3),
}

for path in sys.argv[1:]:
    table = StaticTable.from_metadata(path, {"s3.endpoint": os.environ["AWS_ENDPOINT_URL"], "s3.region": "us-east-1"})
    whole = polars.from_arrow(table.scan().to_arrow())
    for text, condition in (FILTERS | (SAMPLE_FILTERS if "value" in whole.columns else {})).items():
        for columns in ["labels"], ["night"], ["series_id", "__name__"], whole.columns:
            want = sorted(whole.filter(condition).select(columns).rows())
            by_pyiceberg = polars.from_arrow(table.scan(row_filter=text, selected_fields=tuple(columns)).to_arrow()).select(columns)
            by_polars = polars.scan_iceberg(table).filter(condition).select(columns).collect()
            assert want and sorted(by_pyiceberg.rows()) == want == sorted(by_polars.rows()), \
                f"{path}, {text}, {columns}: pyiceberg reads {len(by_pyiceberg)} rows, and Polars {len(by_polars)}, of {len(want)}"
