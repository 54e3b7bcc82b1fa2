# The manual's nginx had two mistakes

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** With all packets to one of two roots dropped, its clients never reached the other. And the page, opened by a host name and port, refused every query as cross-site.

**Cause.** nginx marks a server as failed only after `proxy_connect_timeout`, by default 60 s, and senders hang up sooner. `$host` drops the port, which `Origin` has.

**Fix.** [The settings](../../docs/proxies.md) have a timeout of 2 s, and `$http_host`. nginx has no health check, so it still stays with [a frozen root](nginx-stays-with-a-frozen-root.md).

**Test.** None in the project, since they need a packet filter and a browser. With those, a write got through after 32 s, and the page showed its series.
