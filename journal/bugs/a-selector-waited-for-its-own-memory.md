# A large selector waited for memory that its own request held

**Class:** hang. **State:** fixed.

**Found by** a model that tested the new limits on selectors independently.

**How it showed.** An idle root of 64 MiB answered a query for 10,000 meters, as `(?i)(a|b|...)`, with 429 and `Retry-After` each of five times. It needed 22.9 MB, and said that 23.6 were free.
Each try held up writes of 5,000 series for 3 s, which otherwise took under 0.1 s.

**Cause.** The request held 0.6 MB for its form while it queued for the memory of parsing. A queued claim must leave 8% of the ledger free unless its class holds nothing, and the form was in that class.
So a claim just under the limit was never admitted, was not known never to fit, and stood at the head of the queue that writes use.

**Fix.** A request's context says how much it holds, and `Ledger.TakeMore` refuses at once, and for good, what cannot fit beside that. Selectors, `after`, tasks' messages, admin bodies and remote reads go through it.
Nothing that was admitted before is refused.

**Test.** `TestAnIdleServerTellsNoSelectorToRetry` in `internal/httpapi/params`.
