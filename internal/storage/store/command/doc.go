// Package command encodes the changes that a shard's log carries to its stores.
// A command's first byte is its Kind.
//
// Commands are a stored format, so every later release must read them. Encoding and decoding depend on nothing but the
// bytes, which keeps the replicas equal.
//
// # The format
//
//	Kind                             What follows
//	-------------------------------  ---------------------------------------------------------------------------------
//	1 write, 2 replace, 12 accepted  The uvarint generation of the table; the uvarint count of new keys, and each with
//	                                 its uvarint size; the items. From version 5 on a write is logged as accepted, and
//	                                 is applied without any check. Each replica compares kind 1 by itself.
//	3 delete                         Varint start and end; for each selector the uvarint count of its matchers, and
//	                                 for each the uvarint type, the name and the value with their sizes
//	4 cutoff, 5 purge                A varint time
//	6 mark, 7 drop                   The uvarint index of the mark that a drop follows, and series' numbers as a
//	                                 64-bit Roaring bitmap
//	8 swept                          The varint index of the last removal that a sweep has covered
//	9 withdraw                       For each attempt its uint64 epoch, or 0, and the first 8 bytes of its ID's
//	                                 SHA-256
//	10 loss                          A varint time
//	11 refused                       A zero byte, and a 64-bit Roaring bitmap. Each member has the low 32 bits of a
//	                                 write's index, and then 32 bits with a sample's position in that write.
//	13 cut                           The uvarint remainder and modulus of the series that stay; shard_by with its
//	                                 size; and in a parent's log the JSON of the child's start, and of each earlier
//	                                 child's
//	14 attach                        The varint day, and the name of its list. For each series the uvarint bytes that
//	                                 its key shares with the last, the rest, and the count of its rows. For each row,
//	                                 as uvarints: its file's ordinal, or 0 and a new file's name and size; the chunk's
//	                                 offset, size and checksum; the start in the day, the duration, 2 × count plus 1
//	                                 if contested, and both sums.
//
// An item starts with the uvarint 4 × zigzag(its number − the last number) + form. For a new series, the uvarint 4 ×
// (index of its key) + 3 comes first, and the difference is 0.
//
//	Form  What follows
//	----  ------------------------------------------------------------------------------------------------------------
//	0     A value, for the time of the last single sample
//	1     The varint difference from that time, and a value
//	2     A run of samples within one piece's borders: the uvarint 2 × size + 1 and a chunk, or 2 × size and for each
//	      sample a varint difference in time and the value's 8 bytes
//
// A value with up to six decimal places is the uvarint 8 × zigzag(digits) + places. Any other is the byte 7 and its 8
// bytes.
//
// Dropping series starts a new generation. A write of an older generation has no effect, and its leader prepares it
// again.
package command
