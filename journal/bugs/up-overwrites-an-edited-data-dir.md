# `up` overwrote an edited `data_dir`, and ran on stale copies

**Class:** loss. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** Save 10 samples, stop, copy the three disks to a larger place, and change `data_dir` in `topology.json`. Start each node with `start`, and save 10 more. After `down` and `up`, a complete export had 10 of 20.

**Cause.** So that a moved or copied folder would use its own disks, `up` set every `data_dir` to the folder at each start. It could not tell a move from an edit.

**Fix.** `cluster.json` has the path of each log, and so the folder's earlier place. Only if that differs, paths that lay inside it are carried along; the credentials' folder too. A path outside stays.
That opens a new case: a copy whose disks lie outside would run on the original's. It is refused. Without `cluster.json` a move and an edit look alike, so `up` stops if both disks could be meant.
Relative paths in the topology would be simpler, but earlier releases refuse them, and existing folders have absolute ones.

That has since been replaced: `up --dir` [refuses every disk outside its folder](../refusing-in-place-of-guessing-at-launch.md).

**Test.** `TestOutsideDisksNeedTheTopologyAtEachStart` and the tests beside it in `internal/dev/e2e`.
