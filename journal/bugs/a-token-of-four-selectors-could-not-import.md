# A token of four selectors could not import

**Class:** sound work refused. **State:** fixed.

**Found by** an independent tester (a model), in release cb4f9845.

**How it showed.** A token for four regions could not import 10,000 of its own meters, and one for 16 regions not 1,500. The error blamed selectors that the user had never given.

**Cause.** Import compares a table in batches whose selectors fit a server's limits. The server counts each selector once for every selector of the token.

**Fix.** Import asks for its scope, and sizes its batches by what that makes of their selectors, matchers and bytes.

**Test.** `TestATokenOfManySelectorsImportsManySeries` in `internal/dev/e2e/teams`.
