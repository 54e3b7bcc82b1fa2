# A label with a character from U+100000 on in its name had no values

**Class:** wrong answer. **State:** fixed.

**Found by** a model that followed up leads from reading the code.

**How it showed.** `sluice labels NAME` printed nothing, with exit status 0. Values with such characters were right.

**Cause.** Prometheus's library escapes such a character with six digits, and reads back at most five. The server then looked for the escaped name.

**Fix.** The server undoes the escapes itself, which also serves Grafana and other clients.

**Test.** `TestAnyLabelNameSurvivesThePath` in `internal/httpapi/prom`.
