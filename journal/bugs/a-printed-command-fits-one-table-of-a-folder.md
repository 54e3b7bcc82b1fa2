# A command that import prints may fit only one table of a folder

**Class:** promise. **State:** fixed.

**Found by** a model that pasted the printed commands for folders whose later files had gained a column.

**How it showed.** `--label-column pump` fails at the first table without `pump`, and saves nothing. And since a flag names all columns of its kind, a column that only a later table has is left out. Import names it on standard error.

**Cause.** The question comes from one table, and flags hold for all.

**Fix.** Before it asks, import reads the first rows of the other tables, and its commands name their columns too. A table may lack a named column, if another has it and the flags leave none of its own out. Merely passing over a missing column was no fix: under another name it would be left out, and its series would merge.

Commands that the first rows show would fail, with two values for one time, are no longer printed.

**Test.** `TestThePrintedCommandsFitEveryTableOfAFolder` in `internal/cli`, and `testdata/import/sheets`.

**Cost.** An import that asks opens each table once more.
