package catalog

// The routes of a cluster's archive. A cluster without one answers ArchivePath with an empty Archive.
const (
	ArchivePath = "/api/v1/archive"              // GET an Archive
	HeldPath    = "/api/v1/archive/held"         // GET the names of the lists whose files it reads
	AttachPath  = "/api/v1/admin/archive/attach" // POST an Attachment, for an Attached
)

// An Archive is the backups from which a cluster reads its old days.
type Archive struct {
	URL    string `json:"url,omitempty"`
	Holder string `json:"holder,omitempty"`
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
	// Left counts the samples of series that have different ones in the cluster. They must be written, so that the first value stays.
	Left int64 `json:"left"`
	// Epoch, if set, says that the counts mean nothing, and that the client must make a new attempt in that epoch.
	Epoch uint64 `json:"epoch,omitempty"`
}

// Plus returns the sum of two.
func (a Attached) Plus(b Attached) Attached {
	return Attached{a.Added + b.Added, a.Present + b.Present, a.Left + b.Left, max(a.Epoch, b.Epoch)}
}
