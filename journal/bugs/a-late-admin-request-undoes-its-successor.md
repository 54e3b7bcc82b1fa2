# A late admin request undoes its successor

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** An `override`, `--acknowledge`, `token revoke` or `token limit` that a proxy delivers late acts on what is there by then. A `drain` that still waits undoes `drain --undo`.

**Cause.** Commands repeat their requests and withdraw none. No request names the state that it means.

**Fix.** Each command fetches a [ticket](../tickets-for-late-requests.md#admin-requests) that names the state of the map, and its request counts only in that state. A command that waits no longer gives its order again, and fails if that was called off.
[Requests without a ticket](two-kinds-of-late-request-remain.md) were taken for one more release.

**Test.** `TestALateCopyOfARevocationOrALimitSparesWhatCameAfterIt` in `internal/dev/e2e/teams`, and those of `internal/dev/e2e/healing/late_test.go`.

**Cost.** One more request for each command. While the map has no quorum, an override can wait up to 3 s longer for silent placers.
