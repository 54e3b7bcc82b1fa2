# A sort by labels below a function outlived its client

**Class:** promise. **State:** fixed.

**Found by** a model that tested the query tree independently.

**How it showed.** `abs(sort_by_label(kw, "path"))` over 3,000 series with values of 2,000 bytes held a core and its memory for 22.7 s after the client had hung up.

**Cause.** The sort that [keeps a ranking's order](an-order-is-lost-by-a-change-of-ranks.md) looked at its context every 16,384 comparisons, which suits numbers. The natural order of labels runs a regular expression over both values.

**Fix.** Each sort states what a comparison costs, and one by labels looks at its context each time.

**Test.** `TestASortByLabelsBelowAFunctionReportsEachComparison` in `internal/promql`.
