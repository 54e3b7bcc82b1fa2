# `up` removed `..` by text, and made a second cluster

**Class:** wrong answer. **State:** fixed.

**Found by** a model that followed up leads from reading the code.

**How it showed.** In a folder that was entered by a link, `sluice up --dir ../cluster` passed over the stopped cluster, made an empty one beside the link, and exited with 1 and "root-0 exited".

**Cause.** `filepath.Abs` joins the shell's `$PWD`, which has the link, and cleans by text. The check for exited nodes used the path as typed, and so looked in the other folder.

**Fix.** `ospath.Abs` follows a link wherever a `..` depends on it, for `--dir`, `--topology` and `--credentials`. Following every link would be simpler, but would change the paths that users know in `cluster.json`, and undo a link that an operator means to repoint.

**Test.** `TestUpGoesUpFromWhereALinkLeads` in `internal/dev/e2e`, and `TestAbsGoesUpFromWhereALinkLeads`.
