# Ranges and offsets of whole days ignored the calendar at other steps

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested PromQL independently.

**How it showed.** With `tz=Europe/Oslo`, `count_over_time(m[1d])` gave 96 quarter hours for a day of 100 in an instant query, and with `@`. At a step of 1h, `m - m offset 1d` compared noon with 13:00.

**Cause.** Only a grid knew the zone, and it kept it only if its step was whole days. `sluice export` did not send the zone otherwise.

**Fix.** A window that has whole days in its range or offset carries the zone itself, and the command sends it whenever the query uses it. An older leaf refuses the new field, and a spare is tried.

Windows assumed that each step's range lies after the last one's. That is false when the clocks go back: 02:00 follows 02:45, yesterday as well. So a window keeps, reads and resumes from the earliest
time that any later step needs. Such a window finds each step's range by itself, and `rate` over it uses Prometheus's slower function.

**Test.** `TestDaysFollowTheCalendarAtAnyStep` in `internal/promql`, and `TestAQueryGetsTheZoneOnlyIfItHasDays` in `internal/cli`.
