// Package gate bounds the memory of a node's client connections, however many
// clients come.
//
// A connection needs one of a fixed number of slots before anything is read from
// it. The rest wait as bare sockets, in an order that lets a probe pass a herd,
// or else in the kernel's backlog, which costs the process nothing.
// Requests for data may fill only part of the slots. Past that part they pay for
// their connection from the ledger, or are refused. So some slots always turn
// over quickly, and through them pass refusals, probes and links between nodes.
// Whenever somebody waits for a slot, clients that keep one without sending a
// request lose it, and so do those that send a body too slowly.
//
// For example, a query server of 2 GiB has about 1,300 slots. As connections pile up, this happens:
//
//  1. Exports may fill five eighths of the slots. Small queries and writes may take a few more.
//  2. Further requests reserve the memory for their connection in the ledger. While that has room, a sender keeps such
//     a connection until it has been idle for 5 s; other clients must reconnect.
//  3. When that is full too, a reader gets 429 memory_budget, and a writer that finds no room within 2 s gets 503, both
//     with Retry-After. The remaining slots serve those refusals, health checks, the status, and links between nodes.
//  4. When every slot is taken, clients wait as bare sockets, about 15,000 with TLS on a server of 2 GiB, and any more
//     in the kernel's backlog, whose size is net.core.somaxconn. Clients whose first bytes differ from the herd's, as a
//     health probe's do, go first, and so do the newest. Senders that must reconnect then get their answers in turn, up
//     to 10 s late, as slots come free. That ends the herd. A server holds about 770 answers at 64 MiB, and 36,000 at 2
//     GiB.
//
// While clients wait, a connection has 5 s for its request. Once half of the slots have gone for 2 s without one, new
// connections get 0.5 s, for the next minute. So thousands of silent connections delay others by seconds. A client that
// leaves a brief answer unread for 5 s loses its slot too. That is no defence against a flood. On a hostile network,
// put a proxy in front.
//
//	Limit
//	--------------------------------------------------------  --------------------------------------------------------
//	A request's line and headers                              128 KiB, then 431
//	Time to send them                                         10 s
//	Time to send the whole request                            60 s at most
//	A body, while others wait for a slot or for memory        It must arrive at 64 KiB/s. If it falls more than 1 s
//	                                                          behind while the server waits for it, the client gets
//	                                                          503 or loses its connection.
//	An idle connection                                        6 min
//	A connection without a request, while others wait for a   5 s
//	slot
//	A small query on a server that is full                    10 s
//	A reader that has stopped reading                         See the export API
package gate
