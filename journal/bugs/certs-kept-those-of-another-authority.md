# `sluice certs` kept the certificates of another authority

**Class:** promise. **State:** fixed.

**Found by** a model that followed up leads from reading the code.

**How it showed.** After `ca.pem` was deleted, as the error for an expired authority advises, the command made a new one and reported success. No node could start with that folder.

**Cause.** Only a certificate's names decided whether it was kept.

**Fix.** It must also be valid under `ca.pem`, as a node demands. So an expired one is replaced too.

**Test.** `TestIssueReplacesCertificatesOfAnotherAuthority` in `internal/link/auth`.
