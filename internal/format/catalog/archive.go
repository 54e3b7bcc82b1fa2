package catalog

import (
	"slices"

	"kestrelgrid.example/sluice/internal/base/s3"
)

// The routes of a cluster's archive. A cluster without one answers ArchivePath with an Archive that has no URL.
const (
	ArchivePath = "/api/v1/archive"              // GET an Archive
	HeldPath    = "/api/v1/archive/held"         // GET the names of the lists whose files it reads
	MarksPath   = "/api/v1/archive/marks"        // GET the Marks that all replicas read there now, or none
	AttachPath  = "/api/v1/admin/archive/attach" // POST an Attachment, for an Attached
)

// An Archive is the backups from which a cluster reads its old days.
type Archive struct {
	URL    string `json:"url,omitempty"`
	Holder string `json:"holder,omitempty"`
}

// HasName reports whether a place is called as the archive is. It may still lie in another store.
func (a Archive) HasName(place string) bool {
	own, err := s3.Parse(a.URL)
	other, _ := s3.Parse(place)
	return err == nil && s3.IsURL(place) && own == other
}

// A Mark is the part of a head by which a client tells whether a storage node reads the same one.
// A fixed id would not do, since a mirror has that too. But each backup changes RunID, and a restore that attaches adds a holder.
type Mark struct {
	RunID   string   `json:"run_id"`
	Holders []Holder `json:"holders"`
}

// Mark returns the mark of h.
func (h Head) Mark() Mark { return Mark{h.RunID, h.Holders} }

// Equal reports whether two marks are the same.
func (m Mark) Equal(other Mark) bool {
	return m.RunID == other.RunID && slices.Equal(m.Holders, other.Holders)
}

// An Attachment asks a cluster to read a day of one run's backup as its own.
type Attachment struct {
	Run int `json:"run"`
	Day Day `json:"day"`
}

// Attached counts a day's samples by what has become of their series.
type Attached struct {
	// Added counts the samples of series that had nothing in the day, and Present of series that already had exactly these.
	Added   int64 `json:"added"`
	Present int64 `json:"present"`
	// Left counts the samples of series that have different ones in the cluster, or whose shard has no room for another stub.
	// They must be written, so that the first value stays.
	Left int64 `json:"left"`
	// Epoch, if set, says that the counts mean nothing, and that the client must make a new attempt in that epoch.
	Epoch uint64 `json:"epoch,omitempty"`
}

// Plus returns the sum of two.
func (a Attached) Plus(b Attached) Attached {
	return Attached{a.Added + b.Added, a.Present + b.Present, a.Left + b.Left, max(a.Epoch, b.Epoch)}
}
