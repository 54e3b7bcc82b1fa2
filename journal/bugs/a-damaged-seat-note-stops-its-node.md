# A damaged seat note stops its node

**Class:** crash. **State:** open.

**Found by** a model that had not written the code.

**How it showed.** A node that has changed seats does not start if `data_dir/seat` is damaged or empty. Nothing is lost: on an empty folder it starts, and is refilled.

**Cause.** A note that cannot be read counts as none. The node then takes its seat from the topology file, and refuses the replica in its folder as another's.

**Fix.** None yet. The store and the log also record their seat, so the node could read it there.

**Test.** `TestANodeWhoseSeatNoteIsDamagedRecallsItsSeat` in `internal/storage/heal`, expected to fail.
