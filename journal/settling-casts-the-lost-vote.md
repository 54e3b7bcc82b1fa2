Replaced by [Each shard is an ordered log](an-ordered-log.md).

# Settling casts the lost vote

At first `sluice settle` overwrote every replica that differed with the operator's value. That undid confirmed settlements in three ways.

- **A third value.** The replicas held 2, contested and 1. While a third value was replacing them one by one, repair read three different
  values and broke that tie for the lowest. The simulation found it in one schedule of 3,000.
- **An old disk.** With C away, A's 1 was replaced by B's 2. A backup of A from the same incarnation brought the 1 back, and C broke the
  tie for it (`TestAnOldDiskDoesNotUndoASettlement`). C might also have held the 1, saved.
- **A late call.** A try that had timed out arrived after a second one with the other value, and replaced it (`TestALateSettlementIsVoid`).

The simulation missed the last two because its operator came only after all faults had ended. `TestHarshSimulation` settles among them.

| Option | |
|---|---|
| Overwrite, and warn that a settlement without the third is only as good as the operator's word | A confirmed value can change. |
| Overwrite, and begin a new incarnation so that older backups are known for old | Still guesses against a replica that may know. |
| Replace only contested votes, each only while it is still contested | Chosen. It is an ordinary vote, and the majority does the rest. |

The price is that settling takes all three replicas. One that is gone for good is first started on an empty disk, which the shard needs anyway.

## When a sample is contested

Under racing writers, wipes and crashes, `sluice-check` leaves contested samples: 42 in a run with 177 faults. They begin in one state: A holds 1,
B holds 2, and C returns with no vote. If C may have forgotten one, either value may have had its 204, and the three disks look the
same in both histories. A writer that sends 1 again proves nothing about the writer of 2. Even an intact disk after a crash looks like a
backup taken just before the vote.

One case was knowable and is now decided. Once A and B have both covered a fence on C, they agree on all that C helped to save, so a later
split holds no saved value. C breaks it on any disk, unless it has voted since (`TestAFencedReplicaBreaksTiesOnAnyDisk`).

Two ways to do more were not built:

| Option | Cost |
|---|---|
| While a replica is down, write to the other two in turn, so that they cannot split | Two fsyncs in a row for every write, and a dead replica must not slow writes. |
| Record with each sample the incarnations under which it came | Bytes on every sample. It would decide only the splits that arise during C's catch-up. |

With these rules, seeds 700,000 to 899,999 pass both simulations.
