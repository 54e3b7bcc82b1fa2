// Package segment reads and writes the immutable files that hold samples.
//
// A segment lists its series in the order of their keys, so that an export reads it from front to
// back. But it names them by number, and holds only one key for each page of about 150 fragments.
// Whoever knows a series' key and number finds the page by the key, and the rows by the number.
// So a segment does not depend on how the table of series is laid out, and neither is written
// again when the other is merged.
//
// The manifest keeps the Info, so opening a segment reads nothing, and each byte is vouched for
// by a chain of checksums: manifest, directory, page, chunk.
//
// # The format
//
// Integers are little-endian, but big-endian in the keys of trees, where times also have their sign bit flipped.
// Checksums are CRC-32C.
//
// A segment is chunks in the order of key and time, pages of 4 KiB that describe them, and a tree that leads to the
// pages. The pages lie together in clusters of up to 256 KiB. The tree's key for a page is the key of its last series,
// 0x00, and the time of that chunk's last sample. No other key is in the file.
//
// A page is the uint16 count of its rows, an int64 base time and the uint64 offset of its first chunk; then a word for
// each row; then each row's details.
//
//	Part     Fields
//	-------  ---------------------------------------------------------------------------------------------------------
//	Word     uint64: number << 22, size of the details << 16, size of the chunk
//	Details  The chunk's uint32 checksum; the uint64 sum; varint last time − base time; uvarint duration; uvarint 4 ×
//	         count, plus 1 if a sample is contested and 2 if the uint64 sum of NaNs follows. Then perhaps one byte:
//	         the longest time between two of its samples, in minutes, rounded up.
//
// A chunk in the archive has the size 0 in its word. Its details end with a uint64: offset << 28, size << 12, and the
// place of its file in a list after the last details. That has each file's uvarint size and its name.
//
// For each segment, the manifest may also say:
//
//	Field         Meaning
//	------------  ----------------------------------------------------------------------------------------------------
//	ReplacedDays  The days in which it holds replacements
//	Stub          The list of the backup whose files it reads
//	Suspect       Its checksum does not hold, since it is a damaged copy or the rest of a mend. It is mended at the
//	              start.
//	Provisional   The last entry whose effects a mend may have brought. Until that is durable, the manifest also keeps
//	              the damaged segment's record, and the series and times that peers have supplied.
//	MendOf        The number of that damaged segment.
//	Moved         Its first pages have moved to other segments, and the file may lack the bytes before their end. Its
//	              size and checksum are those of the rest.
package segment
