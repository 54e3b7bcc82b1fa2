# With TLS, nginx passed a cut export on as whole

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Behind one nginx that speaks HTTP/1.0 to a root with TLS, `curl --fail` exited with 0 for an export that was cancelled midway.

**Cause.** HTTP/1.0 shows a cut only by a reset. But `tls.Conn.Close` first sends close_notify, TLS's word for an orderly end, and nginx never read the reset behind it. The tests of cuts ran without TLS.

**Fix.** The socket below TLS takes no more writes once a response is cut: by its handler, by a failed write, or by a server that stops.

That passed our new test, and the first script still failed in 4 runs of 4. Under TLS, nginx takes a bare reset for an orderly end too. A TLS alert would get through, but a killed root sends none.
So a request in HTTP/1.0 over TLS is now answered in HTTP/1.1, with chunks, which nginx reads whatever it has asked in. This knowingly departs from RFC 9112, section 6.1. The only other sound choice was to refuse nginx's default settings.

**Test.** `TestOnlyAWholeResponseEndsInGoodOrderUnderTLS` in `internal/httpapi/gate`.
