// Package stub matches a day in the archive with a store's own series, so that a merge can leave their chunks there.
//
// A series' chunks are left to the archive only if their counts and sums equal those of the store's samples, and
// each has been read back. So turning a day into a stub changes no answer. A merge asks for each series in key order:
//
//	fragments, err := archiving.Find(row, reader, span) // nil if the series must stay local
package stub
