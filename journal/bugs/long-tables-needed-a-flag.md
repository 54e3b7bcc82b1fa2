# Long tables with text under an unknown name needed a flag

**Class:** promise. **State:** fixed. No release had it.

**Found by** a model that imported 30 ordinary tables with fd531f7c and with the new code.

**How it showed.** `time,meter,kind,value`, with `import` and `export` at each time, stopped and offered two commands. Only one of them worked. So did six other tables.

**Fix.** A column that nearly all rows need to differ from another row of their time [is a label](../roles-follow-from-names.md#long-tables).

**Test.** `TestImportScripts` in `internal/cli`, the cases in `testdata/import/text`.
