package importer

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A backup is a verified export of raw samples, in a file or a folder.
//
// Where backups of one cluster overlap, the one that began last decides. That goes for its samples,
// and also for the lack of one, wherever it can have missed nothing: within its scope, selectors,
// keys and times, less its missing shards and the time that had expired. So a restore brings back
// neither a value that was replaced nor one that was deleted. Where that is in doubt, it asks.
type backup struct {
	*input
	manifest *files.Manifest
	filter   selector.Filter
	span
	// mayBeEdited says that an edit may have fallen between its start and its end.
	mayBeEdited bool
	// lineage is the latest that any manifest shows to have begun before it ended.
	lineage int64
	// forks counts the times that its cluster's logs have diverged from those of an earlier backup.
	forks int
	// successors are the backups that may decide for some of its samples, the earliest first.
	successors []*successor
}

// A span has the times of an export's oldest and newest sample. Without one, the oldest is series.MaxTime.
type span struct{ oldest, newest int64 }

// newBackup returns nil if the export is none. One without a manifest may have been a backup of anything.
func newBackup(in *input, m *files.Manifest, times span) (*backup, error) {
	m = cmp.Or(m, &files.Manifest{
		Query: files.Query{Match: []string{"*"}, Start: series.MinTime, End: series.MaxTime}, WholeFrom: new(series.MinTime),
	})
	if m.Query.HasSteps() || m.Query.PromQL != "" {
		return nil, nil
	}
	b := &backup{input: in, manifest: m, span: times, mayBeEdited: m.History != nil && m.History.MayBeEdited()}
	if in.hasManifest && !b.isDated() {
		return b, nil
	}
	selectors, err := m.Query.Selectors()
	if err == nil {
		b.filter, err = selector.Compile(selectors)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: its manifest: %w", in.Name, err)
	}
	return b, nil
}

// isDated reports whether b says which cluster it shows, and when. Any other decides nothing.
// Those of the first release need not, as that could neither delete nor replace.
func (b *backup) isDated() bool { return b.manifest.Cluster != "" && !b.manifest.Began.IsZero() }

// overlaps reports whether b asked for some of the time in which other has samples.
func (b *backup) overlaps(other *backup) bool {
	q := &b.manifest.Query
	return b != other && b.isDated() && q.Start <= other.manifest.Query.End && other.oldest <= q.End
}

// wholeFrom returns the time before which b's samples had expired, and that from which none had.
func (b *backup) wholeFrom() (earliest, latest int64) {
	m := b.manifest
	switch {
	case m.WholeFrom != nil:
		return *m.WholeFrom, *m.WholeFrom
	case m.Query.Start > 0: // such an export fails if any of its time has expired
		return m.Query.Start, m.Query.Start
	}
	// The manifests of earlier releases name no cutoff. If there was one, it lay at or before the oldest sample,
	// and moved on by a day at each midnight that passed. It does so a little late, hence one more.
	const day = 24 * 60 * 60 * 1000
	return m.Query.Start, b.oldest + (m.Finished.UnixMilli()/day-m.Began.UnixMilli()/day+1)*day
}

// asked reports whether b's query took in any of the series.
func (b *backup) asked(key series.Key) bool {
	q := &b.manifest.Query
	inKeys := !series.After(q.After, q.AfterTime).Covers(series.After(key, nil)) &&
		(len(q.Through) == 0 || bytes.Compare(key, q.Through) <= 0)
	return inKeys && b.filter.Matches(key)
}

// placesSeries reports whether the manifest tells which series are in the shards that it names.
func (b *backup) placesSeries() bool {
	m := b.manifest
	isUnplaced := func(gap result.MissingShard) bool { return m.History.Placement(gap.ShardCount).Shards == 0 }
	return m.History.Placement(m.Query.ShardCount).Shards > 0 && !m.History.Generated && !slices.ContainsFunc(m.Trailer.Missing, isUnplaced)
}

// residueOf returns the series of a shard that a manifest names. Without a history, only equal numbers can be matched.
func residueOf(h *files.History, shard, shardCount int) series.Residue {
	return cmp.Or(h.Placement(shardCount), series.Placement{Shards: topology.MaxShards}).Residue(shard)
}

// askedResidues returns the residues that a query's --shards stand for.
func askedResidues(h *files.History, q files.Query) (residues []series.Residue) {
	for _, shard := range q.Shards {
		residues = append(residues, residueOf(h, shard, q.ShardCount))
	}
	return residues
}

// lacksShards reports whether some shard was left out of b, or failed during it.
func (b *backup) lacksShards() bool {
	return len(b.manifest.Query.Shards) > 0 || b.manifest.Trailer.Partial()
}

// gapsAt returns the gaps that take in some of the series, if it lies in their shards.
func (b *backup) gapsAt(key series.Key) []result.MissingShard {
	return slices.DeleteFunc(slices.Clone(b.manifest.Trailer.Missing), func(gap result.MissingShard) bool {
		return gap.After.Covers(series.After(key, nil)) || len(gap.Through) > 0 && bytes.Compare(key, gap.Through) > 0
	})
}

// sharesShards compares the --shards of two backups of one cluster: whether b asked for any of other's, and for all.
func (b *backup) sharesShards(other *backup) (some, all bool) {
	h := cmp.Or(b.manifest.History, other.manifest.History)
	own, others := askedResidues(h, b.manifest.Query), askedResidues(h, other.manifest.Query)
	if len(own) == 0 || len(others) == 0 || b.manifest.Cluster != other.manifest.Cluster {
		return true, len(own) == 0
	}
	all = true
	for _, wanted := range others {
		some = some || slices.ContainsFunc(own, wanted.Overlaps)
		all = all && slices.ContainsFunc(own, func(r series.Residue) bool { return r.Contains(wanted) })
	}
	return some, all
}
