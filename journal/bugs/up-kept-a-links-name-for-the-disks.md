# `sluice up` kept a link's name for the disks, and then ran on others

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested [the fix for an edited `data_dir`](up-overwrites-an-edited-data-dir.md) independently. That fix brought it, and no release has it.

**How it showed.** A cluster was made through the link `current`, copied to `v2`, and started by its own name, `v1`. Then the link was turned to `v2`. `up --dir v1` ran on the disks of `v2`, and a complete export had 1 of 2 confirmed samples.
After `mv c d; ln -s d c`, a start of `d` and `rm c`, the next `up` made three empty disks. A copy was also refused if its original's topology could not be read, though it had all its disks.

**Cause.** The folder's earlier place is read from the path of a log. A start by another name of the same folder renamed the logs, but not the disks, which from then on seemed to lie outside it.

**Fix.** Each start gives the folder's present name to every path that lies in the folder or in its earlier place, by whatever name. The original's topology is read only if some disk is outside the folder.
Resolving all links in `--dir` would not mend the folders that exist.

**Test.** `TestUpLeavesALinkThatNowLeadsToACopy` and `TestUpTakesACopyWhoseOriginalCannotBeRead` in `internal/dev/e2e`.
