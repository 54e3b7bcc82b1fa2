# Strangers can pass for the operator or a node

**Class:** security. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Without credentials, a local program that gets an admin command can obtain the operator's token. With no `operator.token` beside the topology, anybody can pose as a node.

**Cause.** A server names only a public hash, and proves nothing. Nodes that are started by hand share no secret.

**Fix.** None has been tried for what is open.

**Test.** Expected to fail: `TestAProgramThatRepeatsTheHashGetsNoToken`, `TestANodeWithoutATokenBesideItsTopologyRefusesAStrangersLink`.
