"""Prints, for each file, how many rows pyarrow and Polars read from it as an Arrow stream, or that they fail."""
import sys

import polars
import pyarrow


def rows(read, path):
    try:
        return len(read(path))
    except (OSError, pyarrow.ArrowException, polars.exceptions.PolarsError):
        return "fails"


for path in sys.argv[1:]:
    print(rows(lambda p: pyarrow.ipc.open_stream(open(p, "rb")).read_all(), path), rows(polars.read_ipc_stream, path))
