# With TLS, a cancelled export held its memory for 5.5 s

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Exports whose readers had stalled were cancelled. The root kept their streams and memory for 5.5 s, and only with TLS.

**Cause.** When the blocked write fails, net/http closes the connection inside that same call. TLS then sets a new deadline of 5 s, and tries to send close_notify into the full socket.

**Fix.** After one failed write, the socket below TLS fails all others at once.

**Test.** `TestNothingIsSentToAClientThatHasStalledUnderTLS` in `internal/httpapi/gate`.
