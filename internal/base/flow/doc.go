// Package flow accounts for memory: a ledger for each process, and windows of
// credit that draw on it.
//
// Whoever holds memory for a request first reserves it in the [Ledger], in the [Pool] for that use. Each pool has one
// queue in order of arrival, some bytes of its own, and a limit on the common bytes that it may add.
//
// # Invariants
//
//   - No pool can take another's own bytes, so no flood of one kind of request stops another kind.
//   - A request takes its pools in the order in which they are declared. So a claim that fits its pool's own bytes
//     cannot deadlock.
//   - A [Loan] still counts as free, and is recalled as soon as a pool needs it. So a cache never makes a request wait.
//     A [Lease] is never recalled, and the ledger acts as a smaller one meanwhile.
//   - What a handler holds beyond its queries belongs to its [Request], and is released only when the handler has returned.
//   - A [Window] grants a sender only credit for which it has reserved memory.
//
// For example, an export reserves the least memory with which it can advance, and opens a window on each input. A
// window is as large as what its reader has lately consumed. So it doubles with each round trip for a fast reader, and
// stays small for a slow one.
//
// # A query server's pools
//
//	Pool                         Holds                                                    Owns, at 64 MiB  At 2 GiB
//	---------------------------  -------------------------------------------------------  ---------------  -----------
//	Readers                      Readers' connections beyond the slots
//	Forms                        Queries' parameters, while they are read                 0.3 MiB          14 MiB
//	Plans                        Parameters and plans, until their request ends
//	Large                        Queries' floors and tables, for up to hours
//	Small                        Parsers, new scans, and small queries when Large is      3.1              45
//	                             full
//	Overdraft                    What an admitted request turns out to need, as for a     0.6              15
//	                             long key, and the messages of tasks
//	Connections, Bodies, Saving  An ordinary write's connection, its body while it        0.3, 1.2, 4.3    56, 15, 115
//	                             arrives, and all that saving it takes
//	Background                   Large writes, long scans, refills and mending                             42
//	Calls                        Calls between nodes                                      0.9              56
//	Answers                      The sockets of writers that wait only for their answers
//	Archive                      On a storage node, chunks from the archive
//	Elastic                      What only buys speed, such as larger windows. It
//	                             shrinks while any claim waits.
//	Common bytes                 Whatever a pool holds beyond its own, up to that pool's  20               1,062
//	                             limit
package flow
