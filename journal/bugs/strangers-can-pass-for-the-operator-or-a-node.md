# Strangers could pass for the operator or a node

**Class:** security. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Without credentials, a local program repeated what a node says at `/-/operator`, got an admin command by a mistyped port, and deleted with the token that came with it. With no `operator.token` beside the topology, any program could open a link.

**Cause.** A server named only a public hash, and proved nothing. Nodes that were started by hand had a token in common, but did not demand it.

**Fix.** Clients [sign each request](../signed-admin-requests.md), and keep the token. Nodes demand a link's key wherever their token lies. The nodes of earlier releases can do neither, so the kernel vouches for them. [Two gaps of links](links-without-tls-trust-the-port.md) stay.

The token in `~/.cache/sluice/operator.token` still opens all of a user's clusters. The manual of cbf88cf3 offers it to scripts, no client sends it, and whoever can read it can read the clusters' own tokens beside it.

**Cost.** Both ends hash the body of an admin request. On macOS, or through a tunnel, a new client needs `SLUICE_TOKEN` for a root of cbf88cf3. Nodes that different users start by hand on loopback need one `operator.token` beside their topology.

**Test.** `TestAProgramThatRepeatsTheHashGetsNoToken`, `TestASignatureIsGoodForOneRequest` and `TestASignatureDoesNotKeep` in `internal/base/operator`, `TestALinkNeedsTheKeyForItsNode` in `internal/link/auth`, and `TestOperatorsOfEitherReleaseAreKnown` in `internal/dev/e2e/upgrade`.
