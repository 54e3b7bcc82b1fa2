# A lost link adds over a second to an export

**Class:** promise. **State:** open.

**Found by** a simulation that failed in about one run of eight.

**How it showed.** An export through the tree took 5.76 s if the link to the nearest site was cut midway, and 4.73 to 5.0 s without a fault. The aim is that a loss adds one second at most. The longest pause was 0.33 s, and every answer was right.

**Cause.** Not established. A leaf finds its first witness silent, then calls the roll, then dials the third site, and then lets the new streams' windows grow. Those steps probably do not overlap enough.

**Fix.** None yet. Dialling the third site during the roll call is worth trying.

**Test.** The expected failure `TestALostLinkAddsAtMostASecondToAnExport`. The limit of one second has moved there from `TestALostSiteOrLinkCostsOneShortPause`, which now allows a loss to add 3 s, with no pause over 1 s.
