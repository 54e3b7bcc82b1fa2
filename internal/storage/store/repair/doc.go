// Package repair finds damage in a store's files, and mends it from the shard's other replicas.
//
// The scrub reads every file against its checksum, and tallies let replicas compare their samples. A mend
// rewrites a damaged file from what is left of it, and asks the peers for the rest. Replicas lay their files out
// differently, so a [Want] names a range of keys and times, and a [Peer] supplies all that it holds there.
//
// These invariants hold:
//
//   - A mend gives up a sample or a key only if its [MendOptions] say so. Otherwise the file stays damaged.
//   - A peer that is ahead may supply the effects of later entries. The manifest records how far those reach, and the
//     store answers no scan until it has applied that far.
//   - A peer that is behind is believed only if the new file has exactly the old one's count and sum.
//
// A replica that has been told of damage calls:
//
//	err := store.Repair.Mend(ctx, repair.MendOptions{Peers: peers, PageBytes: 1 << 20})
package repair
