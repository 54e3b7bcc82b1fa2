# An offset of 389 days left the calendar

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested PromQL independently, as a lead.

**How it showed.** With `tz`, `offset (1ms - 389d)` counted days of 24 hours, and so was an hour off across a change of the clocks. Up to 4,000 days, only 389 to 397 did that.

**Cause.** Prometheus's parser computes durations in floating point, and leaves these a little short. Cut to milliseconds, the offset was two off whole days, where one is allowed.

**Fix.** With a zone, a computed offset is multiplied by 1 + 10⁻¹⁴ before Prometheus evaluates it. Without one it stays as Prometheus has it.
Rounding the result was tried first and did nothing, since the millisecond is gone by then.

**Test.** `TestLongOffsetsOfWholeDaysFollowTheCalendar` in `internal/promql`.
