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
  contested would destroy a saved value with no disk lost, so the fence stays uncovered until C returns or an operator settles it.

The proof missed one, which a schedule in 10,000 found. Two acknowledgements counted together unless one knew a *later* incarnation of
the other. But two fencers may break a tie between them, which overwrites a vote. A slow writer still held the acknowledgement of that
vote, the fenced replica rejoined with the same value, and a second value was "saved". The two must now know exactly the same
incarnations of each other (`TestAVoteFromBeforeARejoinDoesNotCount`).
