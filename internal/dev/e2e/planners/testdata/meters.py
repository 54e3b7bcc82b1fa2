"""Writes a week of 8,000 meters, dealt at random to 1,000 feeders, and prints the rows and the peak of feeder f123."""
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

METERS, MINUTES, MIDNIGHT = 8000, 7 * 1440, 1798416000000  # 2026-12-28
random = np.random.default_rng(1)
serials = [f"m{n}" for n in random.choice(9_000_000, METERS, replace=False) + 1_000_000]
writer, rows, peak = None, 0, 0
for first in range(0, METERS, 200):
    meter = np.repeat(np.arange(first, first + 200, dtype="int32"), MINUTES)
    times = MIDNIGHT + 60_000 * np.arange(MINUTES) + 1000 * random.integers(0, 60, (200, 1))
    kw = np.round(random.lognormal(1, 0.5, (200, 1)) * random.lognormal(0, 0.2, (200, MINUTES)), 3).ravel()
    table = pa.table({
        "timestamp": pa.array(times.ravel(), pa.timestamp("ms", "UTC")),
        "device": pa.DictionaryArray.from_arrays(meter, serials),
        "feeder": pa.DictionaryArray.from_arrays(meter // 8, [f"f{n:03}" for n in range(1000)]),
        "kw": kw,
    })
    writer = writer or pq.ParquetWriter(sys.argv[1], table.schema)
    writer.write_table(table)
    own = kw[meter // 8 == 123]
    rows, peak = rows + len(own), own.max(initial=peak)
writer.close()
print(rows, peak)
