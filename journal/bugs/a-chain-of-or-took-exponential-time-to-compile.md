# A label set above a chain of `or` killed the root

**Class:** crash. **State:** fixed.

**Found by** a model that tested the query tree independently.

**How it showed.** `sum(label_replace(a or b or …, "group", "north", "", ""))` took 16 s and 1 GiB with 24 terms. With 26, which is 552 bytes, the OS killed a root of 2 GiB. No timeout stopped it, since it happened in the compiler.

**Cause.** [An earlier fix](labels-set-on-the-root-take-its-passes.md) made `or` ask each side two questions about its labels. The left side of a chain is an `or` itself, so the work doubled with each term, and so did a list that kept every answer.

**Fix.** One question now carries both lists of labels, so each side is asked once. The lists of names are sorted, and keep each name once.

Our first fix only left out a question that the other implied, which made the chain quadratic. A second tester multiplied that by a search that was quadratic in the labels: 130 terms below `group_left` of 1,800 labels took over 14 s. That now takes 0.23 s, the worst of seven such shapes.

**Test.** `TestAChainOfOperatorsCompilesInTimeThatGrowsNoFasterThanItsSquare` in `internal/promql`, for 13 kinds of link below 6 kinds of top. 19 of them failed. `TestManyLabelsAboveAChainCompileQuickly` has the second case.
