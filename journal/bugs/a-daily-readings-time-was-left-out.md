# A daily reading lost its time of day beside a local midnight

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested import and exports independently, as a lead.

**How it showed.** A Parquet file with a row a day, a `date` at midnight in Oslo and a `time` of 07:00 saved its samples at midnight, with exit status 0. Import only noted that `time` was not read.

**Cause.** [It asked](a-date-in-utc-overruled-the-zone.md) only if nothing but that column told rows apart.

**Fix.** It also asks if the instants are midnights by `--tz`, or, under a name like `date`, may be so in some zone. It does not if the column is always `00:00`, or repeats the instants' time of day in UTC or by `--tz`.
Of 2,205 generated sound tables, 8 now stop. Each has whole instants under a name like `date`, all at one time of day, their local time in `time`, and no `--tz`. Their cells fit both readings: 23:00Z and 07:00 is a morning in Oslo, and an instant with its local time in Singapore. `--tz` or `--drop-label time` lets them in.

**Test.** `TestATimeOfDayBesideLocalMidnightsIsNotLeftOut` in `internal/format/mapping`.
