// Package inflight limits the bytes of large frames that a server has asked for, and not yet received.
//
// A window says how much memory a stream has. If each granted all of that at once, a merge of 800 inputs would
// put seconds of work into the queues of links and cores, and every write would stand behind it. So the large
// grants of one process wait in one line, and leave as earlier ones are answered.
//
// The bound finds itself. Now and then a probe leaves with a grant, and its round trip shows the queues on that
// path, but not the sender's disk. Beside writes and small queries the queues are kept shorter. The bound protects
// them on full links. On full cores package priority does.
//
// The input for which a merge waits may always pass the bound, since the grants in flight could all be with senders
// that wait for that merge. One machine gets only a share of the bound, so a dead one cannot hold it all.
//
//	stream := limiter.NewStream(host, send)
//	defer stream.Close()
//	stream.Grant(grant)
package inflight
