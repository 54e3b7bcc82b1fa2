package lake

import (
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/format/iceberg"
)

// DefaultKeep outlasts any query, and leaves a week in which to compare a night with what it was.
const DefaultKeep = 7 * 24 * time.Hour

// The table's properties, and those of a snapshot's summary.
const (
	jobProperty = "sluice.export"
	// versionProperty has the version's stamp. Another program's commit would leave it as it was.
	versionProperty  = "sluice.metadata-version"
	checksumProperty = "sluice.metadata-checksum"
	keepProperty     = "history.expire.max-snapshot-age-ms"

	rowsSummary, filesSummary = "total-records", "total-data-files"

	nightSummary = "sluice.night"
	// replacedSummary names the manifest that a snapshot has dropped, and that the ones before it need.
	replacedSummary = "sluice.replaced-manifest"
)

// A version is a table after one commit. It does not change. Number 0 is a table that does not exist yet.
type version struct {
	number int64
	iceberg.Metadata
	// nights has the one manifest of each date. Its Sequence is the number of the version that added it.
	nights map[string]iceberg.Listed
	// removal is the current snapshot's, if it has one.
	removal *iceberg.Listed
}

// stamp returns v's number, followed by its period if it has one. Release 94bc2de8 knows only days, and would add one
// beside the month that has its rows. It takes a table with such a stamp for another program's, and leaves it alone.
func (v *version) stamp() string {
	return strings.TrimSpace(strconv.FormatInt(v.number, 10) + " " + v.Properties[periodProperty])
}

func (v *version) path(name string) string { return v.Location + "/" + name }

// nameOf is the reverse of path.
func (v *version) nameOf(file iceberg.DataFile) string {
	return strings.TrimPrefix(file.Path, v.path(""))
}

// originOf returns that of a night's manifest.
func (v *version) originOf(date string) origin { return originOf(path.Base(v.nights[date].Path)) }

func (v *version) lacksNightColumn(date string) bool {
	_, isHeld := v.nights[date]
	return isHeld && !v.originOf(date).hasNightColumn
}

// holds reports whether the night is that of the export with the digest, in today's form.
func (v *version) holds(date, digest string) bool {
	held := v.originOf(date)
	return held.digest == digest && held.hasNightColumn
}

// hasOvertaken reports whether an attempt can no longer commit, because its night has had a commit since it began.
func (v *version) hasOvertaken(attempt origin) bool {
	return v.nights[attempt.date].Sequence > attempt.base
}

// next returns a successor of v that can be edited. It lacks the snapshots that have expired.
//
// A snapshot's age counts from the commit that followed it. Counted from its own, as is usual in Iceberg,
// the snapshot of a quiet table would go the moment that it is replaced, under its readers.
func (v *version) next(now time.Time, keep *time.Duration) *version {
	next := &version{v.number + 1, v.Metadata, maps.Clone(v.nights), v.removal}
	next.Properties, next.Snapshots = maps.Clone(v.Properties), slices.Clone(v.Snapshots)
	if keep != nil {
		next.Properties[keepProperty] = strconv.FormatInt(keep.Milliseconds(), 10)
	}
	next.expire(now)
	return next
}

func (v *version) expire(now time.Time) {
	keep, err := strconv.ParseInt(v.Properties[keepProperty], 10, 64)
	for err == nil && len(v.Snapshots) > 1 && (keep == 0 || v.Snapshots[1].Millis+keep <= now.UnixMilli()) {
		v.Snapshots = v.Snapshots[1:]
	}
}

// needed returns the names, without their folder, of the manifest lists and manifests that its snapshots need.
func (v *version) needed() map[string]bool {
	names := make(map[string]bool)
	for _, manifest := range v.nights {
		names[path.Base(manifest.Path)] = true
	}
	for i, snapshot := range v.Snapshots {
		if names[path.Base(snapshot.ManifestList)] = true; i > 0 {
			names[snapshot.Summary[replacedSummary]] = true
		}
	}
	return names
}
