# Two late samples of a dense series are never saved

**Class:** hang. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** A day of a series with 50 samples a second is archived. One request brings samples of 03:00 and 21:00. Each try fetches gigabytes, and gets 503 after 25 s.

**Cause.** `askArchive` (`store/compare_files.go`) asks for every chunk between the two. The batch is full at 8 MiB, so the item is deferred whole, and the next call fetches the same 8 MiB.

**Fix.** None was tried. It should ask only for the chunks in which samples lie.

**Test.** No test yet.
