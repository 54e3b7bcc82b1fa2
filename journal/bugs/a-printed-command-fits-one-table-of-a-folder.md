# A command that import prints may fit only one table of a folder

**Class:** promise. **State:** open.

**Found by** a model that pasted the printed commands for folders whose later files had gained a column.

**How it showed.** `--label-column pump` fails at the first table without `pump`, and saves nothing. And since a flag names all columns of its kind, a column that only a later table has is left out. Import names it on standard error.

**Cause.** The question comes from one table, and flags hold for all.

**Fix.** None yet. Import such tables in separate runs. Passing over a missing column is no fix: under another name it would be left out, and its series would merge.

**Test.** `TestThePrintedCommandsFitEveryTableOfAFolder` in `internal/cli`, expected to fail.
