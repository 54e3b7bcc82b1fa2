// Package params reads the parameters of HTTP requests, within limits on their size and on the cost of parsing them.
//
// A [Form] reserves the memory for what it parses until its request ends, and notes which parameters a handler has read. So a handler can
// refuse a parameter that it would otherwise ignore, and a misspelt one never changes an answer unseen.
//
// For example, an export with match[]=up&begin=0 gets a 400 that names "begin". Prometheus's clients also send
// parameters for other servers, such as dedup=true, so their endpoints only warn of those.
//
// # Limits
//
//	Of                                         Limit
//	-----------------------------------------  -----------------------------------------------------------------------
//	Parameters, as encoded                     1 MiB in a POST's body, sent within 30 s. A task of an in-cluster
//	                                           export may have 3 MiB.
//	Selectors                                  1,000, with 4,000 matchers and 384 KiB in all
//	Regular expressions                        Counted repeats such as x{100} may triple them, and add 8,192
//	                                           instructions in all beyond that. There may be 32 Unicode classes such
//	                                           as \pL, each repeated up to about 100 times, and in one expression
//	                                           1,000 classes such as [:alpha:]. Groups nest 64 deep. Where there are
//	                                           alternatives, each may have 1,000 classes, groups, wildcards and
//	                                           repeats. A match takes time linear in the value.
//	Regular expressions, by a server's memory  A plain list such as a|b|c or (a\.1|b) reserves about 90 bytes for each
//	                                           value. Any other expression reserves about 500 for each of its bytes,
//	                                           so nodes of 64 MiB take about 20 KiB of them.
//	Times                                      The years 1 to 9999, with no limit on the range
//	Steps                                      100 million for each series, and a step is 1 ms or more. The number has
//	                                           no limit if the step is 1 s or more and the range runs to the end of
//	                                           the year 9999.
//	shard_wait                                 1 hour
//	A reader that stops                        Dropped when it takes over 2 minutes to accept 1 MiB
package params
