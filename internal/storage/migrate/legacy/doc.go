// Package legacy reads a store of format version 1, and never changes it.
//
// The store is the folder data_dir/store. Integers are little-endian unless noted, and checksums are CRC-32C.
// Chunks are of version 1, and the pages of trees are as they are today.
//
//   - MANIFEST has "sluice store\n", the uint32 version, JSON and a checksum. It lists the segments and logs,
//     oldest first. Where two of those hold a sample, the later wins.
//   - NNNNNNNN.segment has chunks, and a tree whose root the manifest locates. A key of the tree is a series' key, 0x00,
//     and the entry's last time in 8 bytes, or 0xFF in the series' last entry. Its value is a byte of flags, and 42
//     bytes for each of up to 32 chunks: times, count, sums, place and checksum.
//   - NNNNNNNN.log has the uint64 length that is known to be synced, and its checksum. Then come records: a uint32 size,
//     a checksum XOR the record's offset, and changes. A change is the uvarint 4 × series number + flags, the key's
//     length and the key if the series is new, and a run of samples.
//
// Package migrate reads it as sorted streams:
//
//	old, err := legacy.Open(fs, dir, id)
//	layers, err := old.Layers(scratch, memory)
package legacy
