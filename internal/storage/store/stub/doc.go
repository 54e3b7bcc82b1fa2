// Package stub matches a day in the archive with a store's own series, so that a merge can leave their chunks there.
//
// A series' chunks are left to the archive only if their counts and sums equal those of the store's samples, and
// each has been read back. So turning a day into a stub changes no answer. A merge asks for each series in key order:
//
//	fragments, err := archiving.Find(row, reader, span) // nil if the series must stay local
//
// A stub is a segment of one day whose chunks lie in the archive. Its pages are local, so digests, tombstones, scrubs
// and refills treat it like any other segment.
//
//	Event               What happens
//	------------------  ----------------------------------------------------------------------------------------------
//	Archiving           A merge of the day's segments. It points a series into the backup's files if those have the
//	                    same count, times and sums, and else keeps its chunks. It reads each chunk before it points
//	                    there. It runs again for each new backup of the day, or once the day's files have grown by an
//	                    eighth.
//	A scan              It runs ahead to list the chunks that it needs, 8 MiB at first and later up to 64, and then
//	                    fetches them together. All scans' chunks share half of the ledger evenly, and a stalled scan
//	                    gives back what is above its share. One that waits gives its other memory back.
//	A purge or a mend   It keeps the rows that it does not change. The chunks of the others become local.
//	Attaching           The leader logs the index's rows for the series that have nothing in that day. They are a stub
//	                    in memory until the next seal. The log is then trimmed, so that a new replica copies a store.
//	Its files are gone  The stub dangles, and counts as damaged. Its mend is a local segment.
package stub
