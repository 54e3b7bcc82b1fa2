# Two calls of the client waited too long

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** List a million series, and freeze the root after the first line: `sluice series` waited for ever, beside a sound spare. And behind `caddy reverse-proxy`, a `Write` to a root that restarted within 2 s hung for a minute.

**Cause.** A request without heartbeats had a limit of a minute on its status, and none on its body. So `status`, `cancel` and the operators' orders also sat out a frozen root.
The write's body waited for `100 Continue`, while Caddy, whose dial had failed, waited for the body. With one server, an offer had no limit of its own.

**Fix.** A limit on silence would end slow searches, and heartbeats would need new servers. So the client [pings the server](../going-around-a-server.md) on another connection while it waits. A list that breaks off is asked for again, and the items up to the last are skipped.
An offer to the last server is made again after 10 s, once a ping has overtaken it. Without the ping, a sender in a herd would lose its place in the root's backlog each time.

**Test.** `TestAListGoesOnWhenItsServerFreezes`, `TestAnOrderLeavesAFrozenServer` and `TestAnOfferThatAProxyHasLostIsMadeAgain` in `internal/transfer/fetch`.

**Cost.** A slow request costs a ping a second if the client has a spare. A list that goes on is read from its start.
