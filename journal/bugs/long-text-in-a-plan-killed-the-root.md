# Long text in a plan killed the root

**Class:** crash. **State:** fixed.

**Found by** two models that tested the query tree and PromQL independently.

**How it showed.** Eight clients sent `sum by ("<<<...")` with a label of 380,000 bytes to a root of 64 MiB with 12 leaves, and the OS killed it. So did a separator of that length in `label_join`.

**Cause.** Each child is sent its own copy of a stage. The root reserved 512 bytes for each operator and nothing for text, which JSON makes up to six times as long: 2.3 MB for each child.

**Fix.** The compiler counts the length in JSON of every name, grouping, pattern and replacement that enters a stage, and admission reserves it for each child. Charging a stage when it is encoded would be exact,
but a query would then be refused halfway instead of waiting in the queue. A leaf makes no further copies of a stage with over 16 KiB of text: it uses no workers, and sends storage no filter for its passes.

**Test.** `TestAPlanDeclaresTheTextInItsStages` in `internal/promql`.
