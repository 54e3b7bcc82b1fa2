# Two stray quotes swallowed the rows between them

**Class:** loss. **State:** fixed.

**Found by** a model that followed up leads in the code for files.

**How it showed.** The notes of rows 11 and 901 were a ditto mark. Import saved 110 of 1,000 rows with exit 0.

**Cause.** The file is valid CSV, with one long cell. Import looked for rows inside a cell only after it had met a quote that is not valid.

**Fix.** A cell of several lines is refused if it has a row's worth of delimiters, and a time between them, or if each of its lines has that many, and a number. A remark of several lines passes, and so do an export's labels.

**Test.** `TestNoRowIsTakenForSomethingElse` in `internal/format/mapping`.
