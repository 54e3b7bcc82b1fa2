# Shards wait 16 s if a site returns just after another has died

**Class:** promise. **State:** fixed, though the pause is still a little over 3 s.

**Found by** an independent tester (a model), on three sites of real processes. Nothing was lost.

**How it showed.** The second site was cut off for 6 s, the lead site lost power, and the cut ended. Writes should have gone on within 3 s. They took 16 to 17 s with 33 shards, and 6 to 7 s with 4.

**Cause.** We suspected a round of the map that had begun without a quorum. A log of all rounds showed that none was slow. There were three other causes.

- TCP doubles its pause during a cut, so connections came back one by one, over as long again as the cut had lasted.
- The returning replica's own calls often got through first, and it caught up. If one more call to it then failed, the survivor took it for away, and greeted it again only after 10 s.
- The returning replica took the survivor for absent once that had begun the new history. So it asked the dead site's placer first, twice, for 1.7 s each.

**Fix.** A pair that cannot commit keeps asking its learner. On Linux 6.15 and later, a link's TCP tries again every second. A peer that answers from another history is not taken for absent.

With 33 shards on one busy machine, writes went on 3.5 and 3.9 s after the cut had ended, where they took 14.6 and 15.0 s. Up to a second of that is TCP. Most of the rest is five requests to the map in a row, each of which waits for one or two rounds of 160 ms.

**Test.** `TestASiteThatWasCutOffStandsInQuickly` in `internal/storage/replica`, which took 3.9 to 12.7 s and takes 1.5 to 2.4. The change to TCP has no test.
