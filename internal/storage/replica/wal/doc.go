// Package wal keeps a replica's log and its Raft state on disk.
//
// Entries are appended to numbered segment files, and never changed. An entry whose index is already in the
// log replaces the log from there on. A small state file says where the log begins. It is written in place,
// so a replica can vote on a full disk.
//
// After a crash, [Open] returns every entry that [Log.Save] had synced, or says that the log is damaged. A Log is for
// one goroutine, and must be opened again after an error from Save.
//
// # The format
//
// data_dir/log holds files of records, 00000001.log and up, and state. Numbers are little-endian, and checksums
// CRC-32C.
//
// A file that the store holds, and that is kept for a peer, gets a .index of its records' sizes, so that a start need
// not read it. wal/index.go has that format. outline has, as JSON with a checksum, where each committed term begins,
// and the rosters. With those, a log can go on past a lost block.
//
// A record is a header, the same header again, and the entry's data. A record whose index is already in the log
// replaces the log from there on. Zeros end a file.
//
//	Header field                        Bytes
//	----------------------------------  ------  ----------------------------------------------------------------------
//	index, term, previous entry's term  8 each
//	kind                                1       0 no-op, 1 command for the store, 4 roster. Before version 5: 2 fence,
//	                                            3 its end.
//	replica, or mark                    1       The replica of kinds 2 and 3. A command that begins an append has 1,
//	                                            or 2 if the entry before it was committed.
//	data's size, data's checksum        4 each
//	header's checksum                   4       XORed with the record's offset, and with the file's number shifted
//	                                            left by 24.
//
// A roster's data is the seat that has changed, plus 1 (1 byte), 0 for a pair, 1 if all three vote or 2 for a fixed
// pair (1), each seat's node id (8), and the founding (8).
//
// state is one slot of 2,048 bytes, twice: the shard's version (4), the term and index of a committed entry (8 each), a
// length (4), that much JSON, zeros, and a checksum (4).
//
// Up to version 4 a slot has 1,024 bytes. From version 5 on, one such slot comes first, and holds only the version.
//
// The JSON has the owner, the term, the vote, the history, where the log begins, the term's first leap and its latest
// three, the indexes of the last eight rosters, and the retention hold. The commit position is written after each sync
// of the log, and is not synced itself; the marks restore it.
//
// A log that ends before it has lost entries. A bad record after it is a write that a crash cut short only if the file
// ends in it or one of its 512-byte sectors is zeros, and no later append or file follows. Otherwise it is damage.
//
// A log goes on past lost records if they were committed, and held no roster and no change of the term. A peer's store
// then makes up for them.
//
// leaps exists from the fifth leap on: the index up to which some are forgotten (8), for each leap its index and the
// terms before and after (8 each), and a checksum (4). If it is lost, the peers supply it.
package wal
