# A fuzz target asked Prometheus what it cannot answer

**Class:** flaky test. **State:** fixed.

**Found by** a model that ran each fuzz target for longer than CI does.

**How it showed.** The comparison of our matchers with Prometheus's failed after 37,000 inputs, on the pattern `\x{FFFD}` and the byte 0xff. That is one cut away from a seed, so CI's 3,000 inputs could have met it. Later it crashed on `\pp`.

**Cause.** Go's regular expressions take U+FFFD for any invalid byte, and so do ours and Prometheus's, but not Prometheus's shortcut for plain text. No label can show that, since all are UTF-8. And Prometheus's older parser refuses `\pp`, which Go's takes for punctuation.

**Fix.** In those two cases the target compares with Go's regular expressions. Every input is still compared, and both are now seeds. 380,000 more inputs found nothing.

**Test.** `FuzzMatchesAgreesWithPrometheus` in `internal/model/selector`.
