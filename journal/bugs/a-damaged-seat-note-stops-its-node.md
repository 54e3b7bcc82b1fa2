# A damaged seat note stops its node

**Class:** crash. **State:** fixed before any release.

**Found by** a model that had not written the code.

**How it showed.** A node that has changed seats does not start if `data_dir/seat` is damaged or empty. Nothing is lost: on an empty folder it starts, and is refilled.

**Cause.** A note that cannot be read counts as none. The node then takes its seat from the topology file, and refuses the replica in its folder as another's.

**Fix.** The store's manifest also records the cluster and the seat, so the node reads them there, and warns at each start. If the manifest is damaged too, it still needs an empty folder.

**Test.** `TestANodeWhoseSeatNoteIsDamagedRecallsItsSeat` in `internal/storage/heal`.
