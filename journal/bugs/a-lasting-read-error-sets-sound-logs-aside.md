# A read error at a start can set sound logs aside

**Class:** hang. **State:** open.

**Found by** reading the code.

**How it showed.** `log/state` cannot be read for a second as two replicas start, while their disks take writes. The shard waits for an operator after the error has passed. The logs are whole, in `damaged`.

**Cause.** A log gets three attempts. It is then replaced by an empty one, and nothing looks at it again.

**Fix.** None was tried. A log could be taken back as a [store](a-passing-read-error-gave-up-a-sound-file.md) is, but `damaged` also has partial copies, and nothing marks which are whole.

**Test.** `TestLogsThatCanBeReadAgainAreTakenBack` is expected to fail.
