# On a full server, writers' connections crowd out their writes

**Class:** promise. **State:** open.

**Found by** a model that tried [another fix](a-write-waited-for-its-own-body.md) with more writers.

**How it showed.** Fifty slow readers had filled a root of 64 MiB. Twenty writers sent 2,000 series a request, and 46 of 50 writes got 503 after 5 s. Before that fix it was 46 of 49. Eight writers got none.

**Cause.** A writer that finds no slot pays for its connection with Work memory. Those connections may take half of that class's limit, 12 MB, but the readers had left only 4.4 MB, and a write needed 2.1 MB.
With 100 writers, under 0.2 MB was free at times. Even one such connection keeps the class from being empty, so a write must also leave the queue's headroom of 2.6 MB.

**Fix.** None yet, and none was built. It takes two changes: limit the connections by what the readers leave, and count them among what waiters hold.
The second alone cannot help once they have taken the memory. The first would turn away writers of small requests, for which there is room today, so it needs trials under overload.

**Test.** `TestWritersConnectionsLeaveRoomForAWriteOnAFullServer` in `internal/httpapi/gate` is expected to fail.
