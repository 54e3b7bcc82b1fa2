# The Go client stopped a write at its first refused sample

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A day of 200 meters was written in one call, and one sample had another value saved. The error counted one refusal. 228,960 of the 288,000 samples were never sent, and each new try stopped at the same place.

**Cause.** `Write` cuts a batch into requests, and returned the first one's error as the whole batch's. That error says that the rest is saved, which was true only of that request.

**Fix.** A refusal for good no longer ends the write. The client accounts for each sample as saved, refused, unconfirmed or not sent, and its error gives the whole batch's counts.
A malformed series late in a batch had the same flaw: earlier requests were saved, and the error did not say so. All series are now checked before the first request.

**Test.** `TestAWriteGoesOnAfterARefusedSample`, `TestAWriteThatStopsCountsWhatItHasNotSent` and `TestABatchWithAMalformedSeriesIsNotSent` in `client`.
