# A lost link added over a second to an export

**Class:** promise. **State:** fixed.

**Found by** a simulation that failed in about one run of eight. Its limit was first raised from 1 s to 3 s, which was wrong, and is now 1 s again.

**How it showed.** An export through the tree took up to 1.06 s longer if the link to the nearest site was cut midway. Every answer was right.

**Cause.** A leaf finds the loss only when one of its witnesses runs dry, so two leaves found it one after the other. Each then paid 425 ms for its first witness, and 120 ms more for the others, because it began their handshakes with the third site only after the roll call.

**Fix.** The roll call dials the third site at once, unless some node of the silent site has just answered. The most that a loss added in 160 simulated exports is now 0.86 s. Dialling one tick later, when the roll call's first answers are missing, still gave 1.01 s.

**Test.** `TestALostLinkAddsAtMostASecondToAnExport` and `TestALostSiteOrLinkCostsOneShortPause` in `internal/dev/treesim`.
