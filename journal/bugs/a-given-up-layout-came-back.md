# A given-up layout came back

**Class:** wrong answer. **State:** fixed.

**Found by** the developers (models), who [noted it](../asking-around-for-another-map.md#what-is-left), and listed by an independent tester (a model).

**How it showed.** In a test of the placers. After `override --keep-map`, a node that had been away brought the other line's layout, and the kept map took its seats.

**Cause.** Layouts spread by their revision, and the line that was given up had changed its own more often. The choice raised the revision by one, above only what the root knew.

**Fix.** The choice raises it to the time in milliseconds. No count of changes reaches that, and a later choice beats an earlier one. An id of the line in each layout would have been dropped by nodes of cbf88cf3, and would not say which line was kept.
A rebuild without a fork does not leap: its root may have an old layout, and the later one of a returning node must still spread.

**Cost.** The layout's revision is a long number afterwards.

**Test.** `TestTheLayoutOfALineThatWasGivenUpDoesNotReturn`.
