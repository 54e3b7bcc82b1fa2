package wire

import "fmt"

// A History is what a backup's manifest says of the shards' logs.
type History struct {
	Shards []struct {
		Entries   []Entry
		WholeFrom uint64 `json:"whole_from"`
	}
}

// An Entry names one of a log. A History has those on both sides of each leap of the term that it remembers, and the last.
type Entry struct{ Index, Term uint64 }

// UnmarshalText reads INDEX@TERM.
func (e *Entry) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "%d@%d", &e.Index, &e.Term)
	return err
}

// HasForgottenSince reports whether some shard no longer remembers a leap that may have followed the earlier History.
func (h History) HasForgottenSince(earlier History) bool {
	const minLeap = 1 << 10
	for i, shard := range earlier.Shards {
		if len(shard.Entries) == 0 || i >= len(h.Shards) || h.Shards[i].WholeFrom == 1 {
			continue
		}
		end, entries := shard.Entries[len(shard.Entries)-1], h.Shards[i].Entries
		for k := 1; k < len(entries); k++ {
			before, after := entries[k-1], entries[k]
			if before.Index < end.Index && end.Index < after.Index && end.Term < after.Term && before.Term+minLeap <= after.Term {
				return true
			}
		}
	}
	return false
}
