// Package results spares the cluster PromQL work that it has done already. It computes identical queries that wait
// together only once (share.go), and remembers the results of costly ones.
//
// A result is kept with a record of its input, which two replicas of each shard gave before it was computed. It is
// used again only if they give the same once more, after the new query has begun. So it is as fresh
// as a computed one, and nothing has to tell the cache of a write, an edit, expiry, a loss or a split.
//
// Today's samples change all the time, so the steps that read them are always computed. For "the last 30 days":
//
//	first time     [ computed, and kept ............... | computed ]
//	an hour later      [ remembered ................... | computed ... ]
//	                                                 midnight UTC
//
// A shorter range is remembered up to the last few minutes in the same way (recent.go).
//
// # What is remembered
//
//	Two days or more before today, in UTC  The steps before today are remembered, unless the query reads only a few
//	                                       shards of a large cluster.
//	A shorter range                        If the query takes over 0.1 s, the steps up to two minutes ago are
//	                                       remembered. A sample of any series that comes later than that lengthens
//	                                       this margin.
//	A range that slides                    It uses the steps that it shares with an earlier one, if its start moves by
//	                                       whole steps, as Grafana's does. It is computed anew when either end passes
//	                                       midnight. With tz, @, start(), end(), range() or step(), only the very same
//	                                       range counts, and only if it reads nothing of today.
//	A change before today                  Any change to the days that were read, on the shards that were read, has
//	                                       the result computed once more. From then on, only new samples of the
//	                                       selected series do that, and any deletion or replacement on those shards.
//	Memory                                 Up to a sixteenth of the ledger, while no request needs it, and a 64th for
//	                                       one result. A query of more than eight selectors is not remembered.
//	Warnings                               A result that is partly remembered may keep a warning about the look-back
//	                                       whose steps have left its range. One without that warning is computed anew
//	                                       once its start has slid so far that it may need one.
package results
