package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/ospath"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/transfer/reach"
)

// A job with IfChanged judges the export at its place twice. The first time it only reads, which is all that a fresh
// export needs. The second time it holds the place, so that the files which it keeps cannot go before it publishes.

// A keptRange is one that a refresh takes over from the earlier export, with its files.
type keptRange struct {
	files.Range
	files []table.File
}

// partStem matches a file's name as far as its lane and its number in the export that first cut the ranges.
// A range's new files all begin with the stem of its first old one, so the names stay in key order.
var partStem = regexp.MustCompile(`^part-\d+-\d+`)

// confirm returns the export at the job's place if that is to stay as it is. It changes nothing.
func (r *exportRun) confirm(ctx context.Context) (*files.Manifest, error) {
	was, err := r.look(ctx)
	if err != nil || was.manifest == nil || was.isUnsettled {
		return nil, err
	}
	return r.judge(ctx, was)
}

func (r *exportRun) look(ctx context.Context) (earlier, error) {
	if !r.toBucket() {
		out, err := ospath.Target(r.Out)
		if err != nil {
			return earlier{}, err
		}
		return (&staging{out: out}).earlier()
	}
	b, err := newBucketDestination(ctx, r.Job, r.format, r.id)
	if err != nil {
		return earlier{}, err
	}
	defer b.cancel()
	return b.earlier()
}

// judge returns was's manifest if that export is to stay as it is. It fails if the export may not be replaced either.
func (r *exportRun) judge(ctx context.Context, was earlier) (stays *files.Manifest, err error) {
	m := was.manifest
	if m == nil || !r.isSameExport(m) || m.Trailer.Partial() {
		return nil, nil
	}
	switch err := r.compare(ctx, was); {
	case errors.Is(err, ErrExpired) && !all(m.Files, was.has):
		return nil, reject("%s has lost a file, and cannot be made again, since %v; restore it, or remove it", r.Out, ErrExpired)
	case errors.Is(err, ErrExpired):
		r.Notify(fmt.Sprintf("%s is left as it is, since %v", r.Out, ErrExpired))
		return m, nil
	case err != nil:
		return nil, err
	case slices.Contains(r.comparison.stale, true) && r.comparison.hasLost && !r.Overwrite:
		return nil, r.errLookBackExpired()
	case slices.Contains(r.comparison.stale, true):
		return nil, r.refuseEarly(was)
	case !all(m.Files, was.has):
		return nil, nil
	}
	if err := r.checkMinimum(m.Trailer.Totals, was); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(m.Warnings, result.NamesLoss) { // or a second try would silence the first one's exit status
		r.Client.Heed(r.comparison.tallied.Warnings)
	}
	if isDue, err := r.needsNewRecord(ctx); isDue || err != nil {
		return nil, err
	}
	r.Notify(r.Out + " is fresh")
	return m, nil
}

// isSameExport reports whether m describes what the job would write.
func (r *exportRun) isSameExport(m *files.Manifest) bool {
	was, wanted := specOf(m), r.spec()
	was.Query = wanted.Query
	if r.NativeVersion == 0 && m.NativeVersion == 0 { // which release cbf88cf3 did not record
		was.NativeVersion = wanted.NativeVersion
	}
	return r.hasSameQuery(m) && was.String() == wanted.String() &&
		m.Planned.Equal(r.Planned) && (m.DateZone == r.DateZone || !r.Derived.isWanted())
}

// hasSameQuery leaves out the rules of a zone, which matter only if they change the result.
func (r *exportRun) hasSameQuery(m *files.Manifest) bool {
	was, wanted := m.Query, r.spec().Query
	if was.ZoneRules = wanted.ZoneRules; sameSet(was.Match, wanted.Match) {
		was.Match = wanted.Match
	}
	return spec{Query: was}.String() == spec{Query: wanted}.String()
}

// compare sets r.comparison, unless that is of was already.
func (r *exportRun) compare(ctx context.Context, was earlier) (err error) {
	if reflect.DeepEqual(r.comparison.manifest, was.manifest) {
		return nil
	}
	c, err := beginComparison(ctx, r.Client, was.manifest, r.Query)
	if err != nil {
		return err
	}
	_, c.computing = r.days.turns()
	c.needsRanges = !all(was.manifest.Files, was.has) || r.Overwrite && len(was.manifest.Ranges) > 1
	if r.Overwrite || !c.isUntouched() || c.needsRanges { // so that a quiet night costs one request
		if c.lineage, err = r.Client.LineageAtStart(ctx); err != nil {
			return err
		}
	}
	if err := c.findStale(ctx); err != nil {
		return err
	}
	// After a loss, or if it records no logs, a fresh export needs a new manifest too, or its next refresh would ask for Overwrite again.
	if r.Overwrite && !slices.Contains(c.stale, true) {
		err := cmp.Or(r.recordsLogs(was.manifest, c.lineage), was.manifest.CheckContinuity("", c.lineage))
		c.stale[len(c.stale)-1] = err != nil && (c.lineage.IsWhole() || !fault.Is(err, fault.Unavailable))
	}
	r.comparison = c
	return nil
}

// keepFreshRanges has the lanes follow the ranges of the export that was judged, and keeps those that are fresh.
// An export that is stale throughout is cut anew. A resumed run stays with its lanes.
func (r *exportRun) keepFreshRanges() {
	c, m := &r.checkpoint, r.comparison.manifest
	// A range from the beginning may have lost a day by the end of the run, which its kept files would still have.
	if !r.format.folder || r.Query.Start <= 0 || !reflect.DeepEqual(m, r.earlier.manifest) {
		return
	}
	lanes, stems := r.lanesOf(m)
	isKept := func(l laneState) bool { return l.kept != nil }
	switch {
	case !slices.ContainsFunc(lanes, isKept):
		return
	case !c.hasWork():
		c.Lanes, c.Stems = lanes, stems
	case slices.Equal(c.Stems, stems) && slices.EqualFunc(c.Lanes, lanes, func(a, b laneState) bool { return slices.Equal(a.Through, b.Through) }):
		for i, lane := range lanes {
			if isKept(lane) && len(c.Lanes[i].Stored.Parts) == 0 {
				c.Lanes[i] = lane
			}
		}
	default:
		return
	}
	if r.comparison.began.Before(c.Began) {
		c.Began = r.comparison.began
	}
	if c.Before.Now > r.comparison.lineage.Now {
		c.Before = r.comparison.lineage
	}
	c.Warnings = result.WithWarnings(c.Warnings, m.Warnings...)
	if kept := len(c.keptFiles()); kept < len(m.Files) {
		r.Notify(fmt.Sprintf("%s is stale; keeping %d of its %d files", r.Out, kept, len(m.Files)))
	}
}

// learnCluster is for a run that has kept every range, and so has had no stream that names the cluster.
func (r *exportRun) learnCluster(ctx context.Context) error {
	if c := &r.checkpoint; c.Cluster != "" || len(c.keptFiles()) == 0 {
		return nil
	}
	survey, err := r.Client.Survey(ctx, r.query(), 1)
	r.checkpoint.Cluster = survey.Cluster
	return err
}

// lanesOf returns a lane for each of m's ranges, and the stem of its files' names. It returns none if m's ranges do not fit its files.
func (r *exportRun) lanesOf(m *files.Manifest) (lanes []laneState, stems []string) {
	rest, borders := m.Files, bordersOf(rangesOf(m))
	for i, was := range m.Ranges {
		if was.Files < 1 || was.Files > len(rest) || !partStem.MatchString(rest[0].Name) {
			return nil, nil
		}
		lane, held := newLaneState(keyRange(r.Query, borders, i)), rest[:was.Files]
		if !r.comparison.stale[i] && all(held, r.earlier.has) {
			lane.kept = &keptRange{was, held}
		}
		lanes, stems, rest = append(lanes, lane), append(stems, partStem.FindString(held[0].Name)), rest[was.Files:]
	}
	return lanes, stems
}

func (c *checkpoint) keptFiles() (kept []table.File) {
	for _, lane := range c.Lanes {
		if lane.kept != nil {
			kept = append(kept, lane.kept.files...)
		}
	}
	return kept
}

// replaced returns the manifest at the job's place, if that has some of the time which the run exports.
func (r *exportRun) replaced() *files.Manifest {
	if m := r.earlier.manifest; m != nil && m.Query.End >= r.Query.Start && r.Query.End >= m.Query.Start {
		return m
	}
	return nil
}

// reviewRefresh keeps an export from being replaced, unasked, by one that lacks more shards, or by one that a loss or retention has changed.
func (r *exportRun) reviewRefresh(after result.Lineage) error {
	m := r.replaced()
	if m == nil {
		return nil
	}
	now := r.checkpoint.trailer()
	lost := slices.IndexFunc(now.Missing, func(gap result.MissingShard) bool {
		return !slices.ContainsFunc(m.Trailer.Missing, func(was result.MissingShard) bool { return was.Shard == gap.Shard })
	})
	switch {
	case lost >= 0 && !r.Overwrite:
		return reject("%s has shard %d whole, and the new export lacks it; --overwrite replaces it all the same", r.Out, now.Missing[lost].Shard)
	case now.Totals == m.Trailer.Totals:
		return nil
	case !r.IfChanged:
		return r.reviewRepeat(m, after)
	}
	if m.Query.Start == r.Query.Start && m.LooksBackBeyond(r.checkpoint.Cutoff) && !r.Overwrite {
		return r.errLookBackExpired()
	}
	return cmp.Or(r.checkRecordsLogs(r.earlier, after), r.checkContinues(r.earlier, after))
}

// checkRecordsLogs keeps an export whose manifest cannot show that the cluster has lost nothing since.
func (r *exportRun) checkRecordsLogs(was earlier, now result.Lineage) error {
	if err := r.recordsLogs(was.manifest, now); err != nil && was.holdsData && !r.Overwrite {
		return r.keepBetterCopy(err)
	}
	return nil
}

func (j Job) recordsLogs(m *files.Manifest, now result.Lineage) error {
	return m.CheckRecordsLogs(now, reach.UnreadShards(describe(j.Query), m.LineageAtEnd())...)
}

// reviewRepeat judges other data for a job without IfChanged. Only a possible loss stops that, and it needs no shard that it has not read.
func (r *exportRun) reviewRepeat(m *files.Manifest, after result.Lineage) error {
	if err := r.checkRecordsLogs(r.earlier, after); err != nil {
		return err
	}
	if (m.History == nil || !r.readsEveryShard()) && !r.canTell(m, after) {
		return nil
	}
	return r.checkContinues(r.earlier, after)
}

// refuseEarly saves the work of a run that reviewRefresh is sure to reject.
func (r *exportRun) refuseEarly(was earlier) error {
	if !r.canTell(was.manifest, r.comparison.lineage) {
		return nil
	}
	return r.checkContinues(was, r.comparison.lineage)
}

func (r *exportRun) errLookBackExpired() error {
	return reject("%s differs from the cluster, but may be the better copy, since its steps look back at time that has now expired; "+
		"--overwrite replaces it all the same", r.Out)
}

func (r *exportRun) checkContinues(was earlier, now result.Lineage) error {
	if r.Overwrite || !was.holdsData {
		return nil
	}
	switch err := was.manifest.CheckContinuity(r.checkpoint.Cluster, reach.ExcuseUnread(describe(r.Query), was.manifest, now)); {
	case err == nil:
		return nil
	case fault.Is(err, fault.Unavailable):
		return fmt.Errorf("%s is stale, but %w; --overwrite replaces it all the same", r.Out, err)
	default:
		return r.keepBetterCopy(err)
	}
}

func (r *exportRun) keepBetterCopy(why error) error {
	return reject("%s differs from the cluster, and may be the better copy: %v; --overwrite replaces it all the same", r.Out, why)
}

func all[T any](items []T, holds func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !holds(item) })
}
