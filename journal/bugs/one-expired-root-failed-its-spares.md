# One root's expired certificate failed commands that named a sound spare

**Class:** promise. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** `export`, `status` and `delete` with two servers exited 1 at once if the first one's certificate had expired, and advised `--ca-file`. And once all certificates had expired, the runbook's restart in turn waited for ever for the first replica.

**Cause.** The client took any refused certificate for a mistake in its own settings.

**Fix.** It tries the other servers, and gives up once all have been refused in a row. The advice comes only for an unknown authority. The runbook says to restart without waiting.

**Test.** `TestARefusedCertificateIsFinalOnlyIfAllServersHaveOne` in `internal/transfer/fetch`.
