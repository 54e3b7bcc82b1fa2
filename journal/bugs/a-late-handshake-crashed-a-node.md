# A late handshake crashed a node

**Class:** crash. **State:** fixed.

**Found by** [a run on 24 machines](../a-storm-on-24-machines.md), in 3 of about 6,500 starts of a node. Release 94bc2de8 has the same code.

**How it showed.** While all nodes started at once, one died of a segmentation fault in `tls.(*Conn).Close`. `sluice up` then stopped the other 134 nodes of that machine.

**Cause.** A handshake with TLS succeeded just as its timeout fired. One goroutine closed the connection, and another began to serve it, which replaces the socket below the TLS. The first read half of the old interface value and half of the new one. The code had ignored whether it stopped the timeout in time.
We first suspected a variable shared with the timeout's closure, and then the garbage collector. The faulting address, which was the method table of `*net.TCPConn`, gave it away.

**Fix.** On both sides, a connection whose timeout has fired is never served. No node crashed in the next 13,000 starts.

**Test.** `TestAConnectionThatIsBeingClosedIsNotServed` in `internal/link/transport`.
