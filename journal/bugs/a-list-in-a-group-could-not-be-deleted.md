# A deletion was refused if its list of names stood in a group beside another alternative

**Class:** promise. **State:** fixed.

**Found by** a model that tested the new matcher independently.

**How it showed.** With 40 alternatives like `.*Ann.*Lee.*`, a deletion of `(?i)...|Z` got 204, and one of `(?i:...)|Z` got 400. The manual says that such alternatives count one by one.

**Cause.** A pattern was cut only at its outermost alternatives, so the group stayed one expression with too many states.

**Fix.** An alternative that is just a group is cut too. Groups that lie deeper still count as one.

**Test.** `TestSplitOpensAGroupThatIsAnAlternative` in `internal/model/selector`. `TestASplitFilterPicksTheSameSeries` compares 60,000 random patterns with their parts.
