# Shards wait 16 s if a site returns just after another has died

**Class:** promise. **State:** open.

**Found by** an independent tester (a model), on three sites of real processes. Nothing was lost.

**How it showed.** The second site was cut off for 6 s, the lead site lost power, and the cut ended. Writes should have gone on within 3 s. They took 16 to 17 s with 33 shards, and 6 to 7 s with 4. In one run on an overloaded machine they took 53 s.

**Cause.** Not established. 26 of the 33 shards went on within 4 s. The one that was traced waited 11 s for its first answer from the map. That fits a round which began while only one site was in reach, and ran into its timeout of 10 s while later requests waited for their turn.

**Fix.** None yet. A round could call again those placers that begin to answer while it waits.

**Test.** None yet. The simulation of a site that stands in restarts the returning site, and does not only cut it off.
