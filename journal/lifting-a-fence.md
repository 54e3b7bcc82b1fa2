Replaced by [Recovering without trusting a disk](recovering-without-trusting-a-disk.md), which keeps its main rule.

# Lifting a fence takes both fencers

A and B fence C so that a restart of either need not wait for C. The plan was that from then on either recovers from the other alone,
and that C rejoins through any one caught-up fencer. Writing down the proof showed that those two rules together lose data:

1. A and B fence C. B is then cut off, and stays alive.
2. C returns and rejoins through A. A write x is saved on A and C.
3. A's disk is lost. The cut moves: A now reaches B and not C.
4. B still believes in the fence, and vouches for it. A recovers from B alone, and A and B answer without x.

In step 4, A and B are in exactly the state that they would have if C had never come back, so no rule at that point can help.

| Option | Cost | |
|---|---|---|
| A lease: B vouches only if it heard from A recently | An answer would depend on clocks | no |
| Take a refused connection as proof that B is dead | A firewall or proxy refuses too | no |
| Never recover from one peer | One dead replica turns every restart into an outage, which is what fences are for | no |
| C votes only once both fencers have heard it | With B dead and C back, writes wait for B or an override | chosen |

Reads need not wait. While the fence stands A and B each hold every saved write, so C copies from A and answers reads at once.

The simulation confirms it: the mutant "a rejoin through one fencer" loses saved writes (`-run Mutants -mutants`), and
`TestAFenceIsLiftedOnlyWithBothFencers` is the schedule above.

Two more things came out of the same proof:

- **A registration can be forgotten.** C registers with A; A loses its disk and recovers from B; only then does C register with B.
  Both have answered, yet A does not know. So a recovery ends with a second greeting, and begins again unless both peers are still the
  same processes: then there was a moment when both knew.
- **Fencers that differ on a sample must not vouch for each other.** If A holds 1 and B holds 2, C may have saved either. Marking both
  contested would destroy a saved value with no disk lost, so the fence stays uncovered until C returns.

The proof was wrong about one thing. Once both fencers hold everything, a sample on which they differ cannot have been saved, so at first
they broke such a tie between them. The simulation found two ways in which that showed or saved a second value, in 30,000 schedules:

- A slow writer still held the acknowledgement of the overwritten vote, and the fenced replica rejoined with the same value. Requiring
  two votes to name exactly the same incarnations fixed that (commit "Count two votes together only under the same incarnations").
- A backup from the same incarnation, which nobody can tell from a current disk, brought the overwritten vote back. A reader of that
  replica and the fenced one then showed it.

Patching the second would leave a third, after the fence is lifted. So the rule is gone (`TestFencersDoNotBreakATieAlone`): a vote is
overwritten only if the other two outvote it, or in a tie of three that an old disk would only repeat. The price is that writers racing
through different servers while a replica is down leave a sample undecided until it returns (see [settling](settling-casts-the-lost-vote.md)).

A later reading found a third gap. A store shows a write before its fsync ends, so a fencer could find its digests equal to its partner's,
record the cover, and lose the sample in a power cut (`TestAFencerVouchesOnlyForWhatIsOnItsDisk`). Every comparison now ends with an fsync.
The simulation's fsyncs took no time, so 200,000 schedules had missed it. In `TestHarshSimulation` they stall, and 8 of 300 find it.
