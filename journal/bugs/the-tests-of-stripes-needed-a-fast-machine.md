# The tests of stripes needed a fast machine

**Class:** flaky test. **State:** fixed.

**Found by** a run of CI under the race detector, at a load of about 190 on 32 cores.

**How it showed.** `TestStripes` failed because the fault that it meant to inject had never struck.

**Cause.** A client adds connections only if 8 MiB come within 4 s. On that machine they did not, so the client was right to add none.

**Fix.** The tests give the client a clock that ticks once at each look. A stopped one was tried first, but a reviewer showed that it no longer noticed a wait that was measured wrongly. The rule itself has a test of its own, with made-up times. No limit or assertion changed.

**Test.** `TestStripes` in `internal/transfer/fetch`.
