package logid

// NamesNodes is the version that has histories, and rosters that name their nodes. Before it a shard asks no map.
const NamesNodes = 5

// The founding history of a shard that has had overrides before version 5 is the first term of its era. But two overrides that
// did not know of each other began the same era, and nothing on their disks need tell them apart. So a replica that
// has recovered with its shard sets the lowest bit. From version 5 on, a disk that lacks the bit is given up.
const vetted HistoryID = 1

// FoundingHistory returns that of a disk which an earlier release has left in an era.
func FoundingHistory(era uint64) HistoryID { return HistoryID(era * EraTerms) }

// IsBranchOf reports whether two ids may name the same history, before version 5.
func (id HistoryID) IsBranchOf(other HistoryID) bool {
	return id == other || id.IsFounding() && id&^vetted == other&^vetted
}

// Admits reports whether a disk of this history may use a store or a peer of another id, at a version.
func (id HistoryID) Admits(other HistoryID, version uint64) bool {
	return id == other || version < NamesNodes && id.IsBranchOf(other)
}

// FirstTerm returns that of a founding history, and 0 for any other.
func (id HistoryID) FirstTerm() uint64 {
	if !id.IsFounding() {
		return 0
	}
	return uint64(id)
}

// IsVetted reports whether a disk of this history may go on to version 5.
func (id HistoryID) IsVetted() bool { return id == 0 || id&vetted != 0 || !id.IsFounding() }

// Vetted returns the id that a founding history takes once a replica has recovered in it.
func (id HistoryID) Vetted() HistoryID { return id | vetted }
