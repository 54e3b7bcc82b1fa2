# A test of the heap failed under the race detector

**Class:** flaky test. **State:** fixed.

**Found by** the model that wrote the test.

**How it showed.** With `-race`, reading a form of 15,000 parts allocated 58 MB, where `TestReadingParametersTakesWhatWasReserved` allows 37.

**Cause.** Package multipart ends each part by copying it to `io.Discard`, which takes a buffer of 8 KiB from a `sync.Pool`. The race detector makes a pool drop a quarter of what it is given.

**Fix.** The test measures as many such copies by themselves, and takes that off. Without the detector it is at most one buffer, so the test is as strict as before.

**Test.** That one, in `internal/httpapi/params`.
