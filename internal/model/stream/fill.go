package stream

// A Filler is a Source that can also make many records in one call, in its caller's memory. A replica's scan passes through
// several layers on its way to a frame, and each would otherwise check, lock and copy for every record.
type Filler interface {
	// Fill follows a call of Next that gave a Piece or a Digest. It appends to dst some of the records that Next would give,
	// for as long as they are of that kind, have keys of at most UsualKeyBytes, and fit the capacity of dst. It takes less
	// than a millisecond, unless the disk is slow. It leaves the end of the stream, and any failure, to the next call of Next.
	Fill(dst []byte) Batch
}

// UsualKeyBytes is the longest key that the least memory of a stream covers.
const UsualKeyBytes = 512

// A Batch is what Fill has made.
type Batch struct {
	// Bytes is dst with the new records, and Last the last of those, or nil if there is none.
	Bytes []byte
	Last  Record
	// Samples counts the samples of the new records.
	Samples int
}

// Fill is Filler.Fill for any source. One that is no Filler appends nothing.
func Fill(source Source, dst []byte) Batch {
	if filler, ok := source.(Filler); ok {
		return filler.Fill(dst)
	}
	return Batch{Bytes: dst}
}
