# Zeros over the end of a log pass for an older disk

**Class:** wrong answer. **State:** open.

**Found by** the model that fixed the bugs around it, by reading.

**How it showed.** A log whose last records are all zeros opens without a word of damage. It has not been forced on real processes.

**Cause.** Such a log is just what a power cut before those appends would leave.

**Fix.** None yet.

**Test.** None yet.
