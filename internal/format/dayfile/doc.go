// Package dayfile reads and writes day files, of which backups and the archive are made.
//
// A day file holds pieces of one day in UTC, in the order of key and time. It has no series numbers, and nothing else
// of the store or the shard that it came from.
//
//	section ... directory footer
//	section = chunk ... index
//
// Each checksum lies with the pointer to its bytes: a chunk's in the index, an index's in the directory,
// and the directory's in the footer and in the Info by which a catalog names the file.
//
// # The format
//
// Integers are little-endian, and checksums are CRC-32C. The version is 1.
//
//	Part of a day file  Fields
//	------------------  ----------------------------------------------------------------------------------------------
//	Section             Chunks in the order of key and time, and then an index of about 1 MiB at most. That is frames
//	                    of zstd, each after its uvarint size, which hold a row for each chunk.
//	Row                 As uvarints: the key's bytes that it shares with the last in its frame, its other bytes, the
//	                    first time − midnight, the duration, 4 × count (plus 1 if contested, and 2 with NaNs), and the
//	                    chunk's size. Then its uint32 checksum, the uint64 sum, any uvarint sum of NaNs, and the rest
//	                    of the key.
//	Directory           For each index its uint64 offset, uint32 size and uint32 checksum
//	Footer              The int64 midnight, the uint32 number of sections, a checksum from the directory up to here,
//	                    the uint32 version, and sluiceDF
package dayfile
