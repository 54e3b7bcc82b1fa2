package catalog

import (
	"cmp"
	"io"
	"path"
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/format/dayfile"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// Version numbers the format of the head, of manifests and of lists.
const Version = 1

// The Head lists the backups. It is replaced only on the condition that it has not changed.
type Head struct {
	// Cluster is the id of the cluster that may add backups. Copy tells copies of that cluster's folder apart.
	Cluster string `json:"cluster"`
	Copy    string `json:"copy,omitempty"`
	// Hosts has that of each storage node, by its name, as of the last backup. It tells copies of the disks apart.
	Hosts map[string]string `json:"hosts,omitempty"`
	// Run is the number of the last run of `sluice backup` to begin, and RunID is random. No other run may publish.
	Run   int    `json:"run"`
	RunID string `json:"run_id"`
	// Backups has the oldest first.
	Backups []Backup `json:"backups"`
	// Draft names the manifest of a run that has not finished, for the next to go on from.
	Draft    string    `json:"draft,omitempty"`
	Holders  []Holder  `json:"holders,omitempty"`
	Restores []Restore `json:"restores,omitempty"`
	Gaps     []Gap     `json:"gaps,omitempty"`
	// HoldRecords names those that the head has taken in. What it lacks of them was released.
	HoldRecords []string `json:"hold_records,omitempty"`
}

// A HoldRecord repeats holders and gaps outside the head. It is written before the head that has them.
type HoldRecord struct {
	Holders []Holder `json:"holders,omitempty"`
	Gaps    []Gap    `json:"gaps,omitempty"`
}

// A Backup is the result of a run. It has every write that was saved before Began. Its times are by a server's clock.
type Backup struct {
	Run      int       `json:"run"`
	Manifest string    `json:"manifest"`
	Cluster  string    `json:"cluster"`
	Began    time.Time `json:"began"`
	Finished time.Time `json:"finished"`
	Days     int       `json:"days"`
	Samples  int64     `json:"samples"`
	// Bytes is the size of its day files, and Written that of those which the run has added.
	Bytes   int64 `json:"bytes"`
	Written int64 `json:"written_bytes"`
}

// Name returns the name by which users choose b. Unlike its Run, no other backup has it.
func (b Backup) Name() string { return strings.TrimSuffix(path.Base(b.Manifest), ".json") }

// A Holder is a cluster whose archive may read any day file of the runs up to Through.
// Only the holder knows which files it reads, so no other cluster removes any of them.
type Holder struct {
	ID      string `json:"id"`
	Through int    `json:"through_run"`
}

// A Restore records that a cluster has been given the latest backup, so that it may take over.
type Restore struct {
	Cluster  string    `json:"cluster"`
	Run      int       `json:"run"`
	Finished time.Time `json:"finished"`
	// Incomplete has the starts of the days in which it, or an earlier restore into that cluster, has met a lost object or another value.
	Incomplete []int64 `json:"incomplete_ms,omitempty"`
}

// A Gap is a day that was damaged in the last backup before a take-over. What later backups lack of it may never
// have been deleted. So its objects of the runs up to Through stay, as does a backup for each of its states.
type Gap struct {
	Start   int64 `json:"start_ms"`
	Through int   `json:"through_run"`
	// Tally is the day's in that backup, or zero if its manifest is lost.
	stream.Tally
}

// RestoreOf returns a cluster's restore, if there is one.
func (h Head) RestoreOf(cluster string) (_ Restore, found bool) {
	if i := slices.IndexFunc(h.Restores, func(r Restore) bool { return r.Cluster == cluster }); i >= 0 {
		return h.Restores[i], true
	}
	return Restore{}, false
}

// Latest returns the last backup, if there is one.
func (h Head) Latest() (_ Backup, found bool) {
	if len(h.Backups) == 0 {
		return Backup{}, false
	}
	return h.Backups[len(h.Backups)-1], true
}

// Holds reports whether the files of a run's backup are kept for a holder.
func (h Head) Holds(id string, run int) bool {
	return slices.ContainsFunc(h.Holders, func(holder Holder) bool { return holder.ID == id && holder.Through >= run })
}

// Hold keeps the files of the runs up to run for a holder.
func (h *Head) Hold(id string, run int) {
	if !h.Holds(id, run) {
		h.Release(id)
		h.Holders = append(h.Holders, Holder{id, run})
	}
}

// Release forgets a holder.
func (h *Head) Release(id string) {
	h.Holders = slices.DeleteFunc(h.Holders, func(holder Holder) bool { return holder.ID == id })
}

// A Manifest lists a backup's days that have samples, the oldest first.
type Manifest struct {
	Cluster string `json:"cluster"`
	// Lineage is the cluster's, at a time after all that the manifest names had been read.
	Lineage result.Lineage `json:"lineage"`
	Days    []Day          `json:"days"`
	// Behind has the dates that have changed, but are as in the backup before, since the cluster could not read them from its archive.
	Behind []string `json:"behind,omitempty"`
	// DeletedThrough has an index of each shard's log. But for the days that are behind, no file has what was deleted up to there.
	DeletedThrough []uint64 `json:"deleted_through,omitempty"`
	// TookOver says that the run was a take-over, which may have added gaps to the head.
	TookOver bool `json:"took_over,omitempty"`
	// RunBegan is when the run began, in milliseconds by the clock of Lineage.Now. Older manifests lack it.
	RunBegan int64 `json:"run_began_ms,omitempty"`
	// Origin repeats what the run has put into the head, in case an older head is put back. Older manifests lack it.
	Origin *Origin `json:"origin,omitempty"`
}

// An Origin tells the copies of one cluster apart. Its fields are those of a Head.
type Origin struct {
	Copy  string            `json:"copy,omitempty"`
	Hosts map[string]string `json:"hosts,omitempty"`
}

// Backup returns what the manifest tells of its entry in the head.
func (m Manifest) Backup(run int, name string) Backup {
	b := Backup{Run: run, Manifest: name, Cluster: m.Cluster, Finished: time.UnixMilli(m.Lineage.Now).UTC(), Days: len(m.Days)}
	for _, day := range m.Days {
		b.Samples, b.Bytes = b.Samples+day.Samples, b.Bytes+day.Bytes
	}
	return b
}

// Starts returns the start of each day.
func (m Manifest) Starts() (starts []int64) {
	for _, day := range m.Days {
		starts = append(starts, day.Start)
	}
	return starts
}

// Day returns the entry of the day with that start. It is zero if there is none.
func (m Manifest) Day(start int64) Day {
	if i, found := slices.BinarySearchFunc(m.Days, start, func(day Day, start int64) int { return cmp.Compare(day.Start, start) }); found {
		return m.Days[i]
	}
	return Day{}
}

// A Day is a manifest's entry for one day in UTC. Days with the same List have the same files.
type Day struct {
	Start int64  `json:"start_ms"`
	List  string `json:"list"`
	// Tally is the hash of its content. It depends on no encoding, and on no number of shards.
	stream.Tally
	Bytes int64 `json:"bytes"`
	// ReadBack says that all its files have been read back.
	ReadBack bool `json:"read_back,omitempty"`
	// Unfinished says that some hashes may have no part yet. Only a draft has such a day.
	Unfinished bool `json:"unfinished,omitempty"`
}

// A List has the parts of a day, which cover every hash exactly once.
type List struct {
	Start int64 `json:"start_ms"`
	// ShardBy is the label by which series are hashed, if any.
	ShardBy string `json:"shard_by,omitempty"`
	Parts   []Part `json:"parts"`
}

// A Part is one shard's day: the series of its files whose hashes have the Residue.
// A file from before a split has other series too, which may have been deleted since, and must be passed over.
type Part struct {
	series.Residue
	stream.Tally
	// Files has the slices, which divide the keys among them, and then the patches, the oldest first.
	// Each series comes whole from the last file that has it.
	Files []File `json:"files,omitempty"`
}

// A File is a day file. Its name is never used again.
type File struct {
	Name string `json:"name"`
	dayfile.Info
	// Continues marks each slice but the first.
	Continues bool `json:"continues,omitempty"`
	// ReadBack says that it was fetched from the store after its upload, and that all its chunks were decoded.
	ReadBack bool `json:"read_back,omitempty"`
}

// Slices returns how many of p's files are slices.
func (p Part) Slices() (n int) {
	for n < len(p.Files) && (n == 0 || p.Files[n].Continues) {
		n++
	}
	return n
}

// ReaderBytes is the most that a dayfile.Index holds for p's files.
func (p Part) ReaderBytes() (bytes int64) {
	for _, f := range p.Files[:p.Slices()] {
		bytes = max(bytes, f.ReaderBytes())
	}
	for _, f := range p.Files[p.Slices():] {
		bytes += f.ReaderBytes()
	}
	return bytes
}

// IsReadBack reports whether all of p's files have been read back.
func (p Part) IsReadBack() bool {
	return !slices.ContainsFunc(p.Files, func(f File) bool { return !f.ReadBack })
}

// WithReadBack returns a copy of p in which each file's ReadBack is the result of is.
func (p Part) WithReadBack(is func(File) bool) Part {
	p.Files = slices.Clone(p.Files)
	for i, f := range p.Files {
		p.Files[i].ReadBack = is(f)
	}
	return p
}

// Open returns p's files for a dayfile.Index, given its list's ShardBy and a reader for each.
func (p Part) Open(shardBy string, reader func(i int) io.ReaderAt) []dayfile.File {
	placement, files := series.Placement{By: shardBy}, make([]dayfile.File, len(p.Files))
	keeps := func(key series.Key) bool { return p.Holds(placement.Hash(key)) }
	for i, f := range p.Files {
		files[i] = dayfile.File{Name: f.Name, Info: f.Info, ReaderAt: reader(i), Keeps: keeps, Continues: f.Continues}
	}
	return files
}

// IsWhole reports whether the parts cover every hash exactly once.
func (l List) IsWhole() bool {
	residues := make([]series.Residue, len(l.Parts))
	for i, p := range l.Parts {
		residues[i] = p.Residue
	}
	return series.CoverOnce(residues)
}

// PartsOf returns the parts that may have series of a shard, in any cluster with that shard_by.
func (l List) PartsOf(shard series.Residue, shardBy string) []Part {
	return slices.DeleteFunc(slices.Clone(l.Parts), func(p Part) bool {
		return len(p.Files) == 0 || shardBy == l.ShardBy && !p.Overlaps(shard)
	})
}

// Files returns each file of the parts once. Two halves of a shard share some.
func (l List) Files() (files []File) {
	seen := make(map[string]bool)
	for _, p := range l.Parts {
		for _, f := range p.Files {
			if !seen[f.Name] {
				files, seen[f.Name] = append(files, f), true
			}
		}
	}
	return files
}

// Day returns the entry for l in a manifest, given its name.
func (l List) Day(name string) Day {
	day := Day{Start: l.Start, List: name, ReadBack: true, Unfinished: !l.IsWhole()}
	for _, p := range l.Parts {
		day.Tally = day.Plus(p.Tally)
		day.ReadBack = day.ReadBack && p.IsReadBack()
	}
	for _, f := range l.Files() {
		day.Bytes += f.Bytes
	}
	return day
}
