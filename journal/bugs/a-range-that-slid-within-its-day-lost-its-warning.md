# A range that slid within its day lost its warning

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A meter reported each minute until noon, and then every 10 to 20 minutes for three days. A range from midnight rightly got no warning about the look-back. When its start moved to 13:00, the remembered answer lacked most points and still had none, although a computed one had it.

**Cause.** A series is judged by most of its gaps in the whole range, and a remembered result kept that verdict for every start within the same day.

**Fix.** A query now also finds the longest time up to its end that could be judged sparse by itself. That travels up the tree as a note of the stream, which earlier servers ignore. A remembered result without the warning is not used for a range that begins within that time.

We did not give up a result whenever a series has a gap, since among millions some meter always has an outage. Leaves of the release before send no such note, so the warning can be lost until they are upgraded.

**Test.** `TestOnlyARangeWithinTheSparseTailGainsAWarning` in `internal/promql`, and `TestARangeThatSlidesIntoTheSparseTailIsComputed` in `internal/httpapi/results`.

**Cost.** The bound is cautious. A range over a meter with long gaps may be computed anew each time that it slides, although it gets no warning. We did not measure how often.
