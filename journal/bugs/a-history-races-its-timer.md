# An export's history could be cleared before it had its timer

**Class:** crash. **State:** fixed.

**Found by** the race detector, in a run of the test suite on a busy machine.

**How it showed.** It reported a race in the test of an idle export. No crash was seen.

**Cause.** The timer's function stops the timer, and the field was set without the lock. A root that is frozen for 2 s between those two steps would read nil there, and die.

**Fix.** The field is set under the lock. The other timers whose functions use their own field are set under a lock, or stopped at once.

**Test.** `TestAHistoryThatIsNeverUsedExpiresSafely` in `internal/httpapi/export`, under the race detector.
