"""For each path on standard input, reads that Iceberg table with pyiceberg and with Polars, and prints its rows as JSON."""
import datetime, json, os, sys

import polars
from pyiceberg.table import StaticTable

EPOCH = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)


def plain(rows):
    for row in rows:
        assert json.loads(row["labels"])["__name__"] == row["__name__"], row
        micros = (row.get("timestamp", EPOCH) - EPOCH) // datetime.timedelta(microseconds=1)
        assert micros % 1000 == 0, row
        yield {"Night": str(row["night"]), "Name": row["__name__"], "ID": row["series_id"],
               "Time": micros // 1000, "Value": row.get("value", 0)}


for line in sys.stdin:
    table = StaticTable.from_metadata(line.strip(), {"s3.endpoint": os.environ["AWS_ENDPOINT_URL"], "s3.region": "us-east-1"})
    first, second = (sorted(plain(rows), key=str) for rows in (table.scan().to_arrow().to_pylist(),
                                                               polars.scan_iceberg(table).collect().to_dicts()))
    assert first == second, (first, second)
    for snapshot in table.snapshots():  # none may have lost a file
        for task in table.scan(snapshot_id=snapshot.snapshot_id).plan_files():
            assert len(table.io.new_input(task.file.file_path)) == task.file.file_size_in_bytes, task.file
    print(json.dumps(first), flush=True)
