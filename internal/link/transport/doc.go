// Package transport connects nodes. A link between two nodes carries any number
// of exchanges: streams, which flow against credit, and calls.
//
// A link's reader never waits for a consumer: a stream's frames land in memory
// that was reserved when their credit was granted, and a call that cannot be
// reserved is skipped and refused. So exchanges cannot block each other.
//
// A call returns its reply or an error, and a stream yields frames as its receiver grants credit:
//
//	reply, err := network.Call(ctx, node, method, request)
//	inbound := network.Open(node, request, firstGrant)
//
// # The protocol
//
// A link is an HTTP upgrade of /internal/link on the node's one port, with mutual TLS where it is configured. Streams
// and calls use separate links. A link whose TCP connection is full gets further connections. On an idle link, a sender
// writes its message itself (journal/what-a-quiet-link-costs.md), and leaves to the connection's goroutine only what
// the socket has no room for.
//
// The protocol is internal, and made so that nodes can be upgraded one at a time:
//
//   - Versions. Each end names the range of versions that it speaks, and the link uses the newest that both do. A
//     release that changes the messages also speaks the version before. This one speaks versions 5 and 6.
//   - Fields. A request is a CBOR map from field numbers to values, declared once in stream.Request. A field that is
//     zero is left out, so an older node serves every request that does not use a new field. It refuses the others as
//     unavailable, and its parent tries a spare. The two fields for admission only advise, so the parent first asks
//     again without them.
//   - Errors carry a code and a fault.Reason. Nothing decides by a message.
//   - Records. A child sends a new kind of record only if a field of the request asks for it.
//   - Replicas have a version of their own. A shard uses new entries, messages and files only once all three know them.
//
// Each message has a little-endian header of 25 bytes: kind (1), payload length (4), exchange id (8), two arguments (4
// each), and a CRC-32C (4) of the rest and the payload. A data message has the CRC of its header alone, combined by
// exclusive or with the low half of its payload's XXH3. Under TLS, which checks every byte, the XXH3 is left out.
//
//	Message        From            Arguments and payload
//	-------------  --------------  -----------------------------------------------------------------------------------
//	hello          both            Protocol versions, cluster id, copy, shard count, shard_by, generator settings, and
//	                               the name, shard and replica expected. A mismatch is refused. A root adds its own
//	                               entry of the topology, since it may be new.
//	open           parent          First credit and frame size; the request.
//	credit         parent          More credit, counted in buffer sizes, and the frame size wanted.
//	data           child           The frame's number, and how long the child waited for its own inputs; records.
//	packed         storage node    To another machine. The frame's number and size; its records, packed
//	                               without the last four bytes. 82 and 83 begin a digest.
//	sparse         child           As data, but with the interval that end will give in place of the wait.
//	                               It is sent when that interval has grown.
//	need           child           The next record does not fit the frame size.
//	probe, status  parent, child   A count of the work that the child has done with nothing to send, and for how long
//	                               large results should yield; the descendant that it waits for, if any.
//	cancel         parent          Answered by end.
//	end            child           The number of frames, and the longest interval of any series that the look-back was
//	                               too short for; an error or nothing.
//	call, reply    caller, callee  Writes, replication, status and tasks.
//	rented         callee          The link is past the callee's share, so the caller closes it after its last call.
//	goodbye        callee          When it stops. Its id is the highest of any call that it has begun, so
//	                               the caller may safely repeat the later ones.
//	receipt        callee          While it reads a call that takes over 20 ms: after 16 KiB or more, and at most
//	                               every 250 ms. It shows that a peer lives while a ping waits behind a long call.
//	ping, pong     both            Only while exchanges are open.
package transport
