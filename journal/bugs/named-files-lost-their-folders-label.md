# Files that were named one by one lost their folder's label

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tried files as people save them.

**How it showed.** A folder with `feeder=north` and `feeder=south` was refused, since two files ordered their columns differently. The error advised naming them one by one. They then lost `feeder`, and two feeders became one series.

**Cause.** A folder had to be one table, and a `NAME=VALUE` folder counted only below the argument.

**Fix.** Each file is read by itself, and such a folder [gives its label wherever it stands in the path](../a-folder-means-its-contents.md). So a file below `site=north` now gets that label, unless `--drop-label` takes it off.

**Test.** `TestAFolderGivesItsLabelHoweverItsFilesAreNamed` and `TestFoldersAddColumns` in `internal/transfer/upload`.
