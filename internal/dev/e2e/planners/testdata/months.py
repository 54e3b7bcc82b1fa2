"""Compares exports of months and years in Oslo with what DuckDB computes from the raw samples.

Usage: months.py RAW LOOKBACK_MINUTES UNIT:AGG:FILES...
"""
import sys

import duckdb

raw, lookback = sys.argv[1], int(sys.argv[2])
db = duckdb.connect()
db.sql("SET TimeZone = 'Europe/Oslo'")
db.sql(f"""CREATE TABLE held AS
    SELECT labels, value, stale, epoch_ms(timestamp) AS since,
           least(lead(epoch_ms(timestamp)) OVER (PARTITION BY labels ORDER BY timestamp), epoch_ms(timestamp) + {lookback} * 60000) AS until
    FROM '{raw}/*.parquet'""")
for case in sys.argv[3:]:
    unit, agg, files = case.split(":", 2)
    steps = f"""(SELECT epoch_ms(t) AS first, epoch_ms(t + INTERVAL 1 {unit}) AS next
        FROM range(TIMESTAMPTZ '2024-01-01', TIMESTAMPTZ '2025-01-01', INTERVAL 1 {unit}) r(t))"""
    weight = "(least(until, next) - greatest(since, first))"
    value, joins = f"{agg}(value)", "since >= first AND since < next"
    if agg == "twa":
        value, joins = f"sum(value * {weight}) / sum({weight})", "until > first AND since < next"
    rows = db.sql(f"""SELECT labels, first, want, got
        FROM (SELECT labels, first, {value} AS want FROM held JOIN {steps} ON {joins} WHERE NOT stale GROUP BY ALL)
        FULL JOIN (SELECT labels, epoch_ms(timestamp) AS first, value AS got FROM '{files}') USING (labels, first)""").fetchall()
    wrong = [row for row in rows if None in row or abs(row[2] - row[3]) > 1e-11 * abs(row[2])]
    if wrong or not rows:
        sys.exit(f"{case}: of {len(rows)} points, these differ: {wrong[:5]}")
