# Revoked credentials could still work

**Class:** security. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed, and why.**

1. After a return to copies of all disks, a revoked token worked again. Revocations were only on those disks.
2. `revoke` exited with 0 while a root behind a rejecting firewall took the token for 30 s more. A refused connection passed for a server that is down.
3. A leaked node key kept its open links after the authority was replaced. Certificates were checked only in the handshake.

**Fix.**

1. Each node also keeps the revocations in `revoked/`, in its credentials folder, and reads them as it starts. The map regains them as it does from a storage node. There is a file for each token, so the nodes of a machine need no lock. A copy of a cluster has a subfolder of its own: one who revokes production's tokens in a copy for tests must not stop production's senders.
2. If a port is closed, `revoke` waits the lease out. To name that server and exit with 3 would fail every revocation beside one dead machine.
3. Each reload checks the certificates of all open links, and so does each connection as it becomes a link, since its handshake may be minutes old. By itself that would break every link at once in the last step of a planned renewal. So a node whose own certificate is new dials anew, and lets its old links finish their work. A distrusted link gets no new calls from this node, and ends after 1 s.

A node's key still opens all data. Any node may be a placer or be given any shard, so there is nothing that it could be denied.

**Cost.** `revoke` takes 33 s in place of 3 while a server is down. Under systemd, the first fix needs the new units and `sluice.tmpfiles`; without them nodes log that they cannot write. A return to images of whole machines takes `revoked/` back too. A stream that lasts through the last two steps of a renewal must reopen its inputs; a raw export of 3 GB did so, and ended complete.

**Test.** `TestARevocationOutlastsAReturnToCopiesOfAllDisks`, `TestARevocationOutwaitsARootBehindAClosedPort` and `TestOpenLinksEndWithTheirAuthority` in `internal/dev/e2e/teams`. `TestAllCredentialsChangeUnderLoad` shows that a renewal still fails no request.
The test of open links first passed without the fix too: its own client had refused the old certificate.
