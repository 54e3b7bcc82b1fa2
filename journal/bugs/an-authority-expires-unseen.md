# The expiry of an operator's own authority was not seen by the alert

**Class:** promise. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** With an own authority that had 20 s left, the metric behind `SluiceCertificateExpiring` gave 730 days. After that time no node could start, and `sluice certs --renew` signed with the same expired authority.

**Cause.** The metric read only the node's own certificate.

**Fix.** It gives the earliest end in the verified chain, so certificates that are already issued are covered too. Cutting new certificates to the authority's life would have missed those. `sluice certs` refuses an expired authority, and says what to do.

**Test.** `TestCredentialsExpireWithTheirAuthority` and `TestAnExpiredAuthorityIssuesNothing` in `internal/link/auth`.
