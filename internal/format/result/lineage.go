package result

import (
	"fmt"
	"strings"

	"kestrelgrid.example/sluice/internal/model/continuity"
	"kestrelgrid.example/sluice/internal/model/series"
)

// LineagePath is where a query server answers with a Lineage.
const LineagePath = "/api/v1/lineage"

// A Lineage says since when a cluster has kept all that it saved, and how far it has come.
type Lineage struct {
	// Began is the time of the latest `sluice init`, override or upgrade that a storage node
	// reports, in milliseconds. It is 0 if none knows of one.
	Began int64 `json:"began_ms"`
	// Partial says that fewer than two replicas of some shard have reported its log, so there may be a later one.
	Partial bool `json:"partial,omitempty"`
	// Now is when the server began to ask, by its own clock.
	Now int64 `json:"now_ms,omitempty"`
	// Logs has one for each shard. But for Overridden, it is zero unless a replica that counts for reads has reported it.
	Logs []Log `json:"logs,omitempty"`
	// FirstShards is how many shards the cluster began with, if it has grown since.
	FirstShards int `json:"first_shards,omitempty"`
	// ShardBy is the topology's. Generated says that some series are placed by another rule.
	ShardBy   string `json:"shard_by,omitempty"`
	Generated bool   `json:"generated,omitempty"`
	// Generator is an Input's.
	Generator string `json:"generator,omitempty"`
}

// LogOf returns the log that a shard has, or will continue once it has been split off. It is zero if there are no Logs.
func (l Lineage) LogOf(shard int) Log {
	if len(l.Logs) == 0 || l.FirstShards < 0 || l.FirstShards > len(l.Logs) {
		return Log{}
	}
	return l.Logs[series.Placement{Shards: len(l.Logs), First: l.FirstShards}.ShardOfHash(uint64(shard))]
}

// A Log describes the committed part of a shard's log.
type Log struct {
	// Era rises with each override.
	Era uint64 `json:"era,omitempty"`
	// Overridden is the time of the last override, in milliseconds, if a disk that took part is left.
	Overridden int64 `json:"overridden_ms,omitempty"`
	// Entries has those on both sides of a random leap of the term, which tell histories apart, and then the last.
	Entries []Entry `json:"entries,omitempty"`
	// WholeFrom is the index from which on Entries has every leap. Release cbf88cf3 leaves it out.
	WholeFrom uint64 `json:"whole_from,omitempty"`
	// LastEdit is the index of the last deletion or replacement.
	LastEdit uint64 `json:"last_edit,omitempty"`
	// LastDeletion, if set, is an index after which all edits were replacements. Release cbf88cf3 leaves it out.
	LastDeletion *uint64 `json:"last_deletion,omitempty"`
}

// DeletedThrough returns an index that no deletion has followed.
func (l Log) DeletedThrough() uint64 {
	if l.LastDeletion == nil {
		return l.LastEdit
	}
	return *l.LastDeletion
}

// SetEdits sets LastEdit, and LastDeletion if that says more.
func (l *Log) SetEdits(lastEdit, lastDeletion uint64) {
	if l.LastEdit, l.LastDeletion = lastEdit, nil; lastDeletion < lastEdit {
		l.LastDeletion = &lastDeletion
	}
}

// End returns the index of the last entry, or 0 if it is unknown.
func (l Log) End() uint64 {
	if len(l.Entries) == 0 {
		return 0
	}
	return l.Entries[len(l.Entries)-1].Index
}

// IsKnown reports whether a replica has reported the log.
func (l Log) IsKnown() bool { return len(l.Entries) > 0 }

// Holds tells whether l has every entry of an earlier log, with no override since.
func (l Log) Holds(earlier Log) continuity.Verdict {
	if l.IsKnown() && earlier.IsKnown() && l.Era != earlier.Era {
		return continuity.Diverged
	}
	return continuity.Holds(l.Entries, l.forgot(), earlier.Entries)
}

// forgot returns the index up to which leaps may be missing. Release cbf88cf3 has the first and the latest three.
func (l Log) forgot() uint64 {
	if l.WholeFrom > 0 {
		return l.WholeFrom - 1
	}
	if latestThree := len(l.Entries) - 1 - 3*2; latestThree > 0 {
		return l.Entries[latestThree].Index
	}
	return 0
}

// An Entry names one of a log. Its text is INDEX@TERM.
type Entry struct{ Term, Index uint64 }

// MarshalText implements encoding.TextMarshaler.
func (e Entry) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%d@%d", e.Index, e.Term), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (e *Entry) UnmarshalText(text []byte) error {
	if _, err := fmt.Fscanf(strings.NewReader(string(text)), "%d@%d", &e.Index, &e.Term); err != nil {
		return fmt.Errorf("%.40q is not INDEX@TERM: %w", text, err)
	}
	return nil
}
