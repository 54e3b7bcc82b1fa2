package lake

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/objects"
	"kestrelgrid.example/sluice/internal/format/iceberg"
)

// A commitAttempt is one try to make an export a table's night.
type commitAttempt struct {
	*table
	origin origin
	night  Night
	source source
	// base is the version at which it began, and replaced is that version's night, if it has one.
	base     *version
	replaced *heldNight
	// prefix begins the names of its files.
	prefix string
	// isUpgrade says that it only gives the night's own files the NightColumn.
	isUpgrade bool
}

func (t *table) newAttempt(base *version, night Night, from source) *commitAttempt {
	return &commitAttempt{
		table: t, origin: origin{date: night.Date, base: base.number}, night: night, source: from, base: base,
		prefix: fmt.Sprintf("%s-%d-%s", night.Date, base.number, newID()+nightColumnMark),
	}
}

func (a *commitAttempt) dataName(file int) string {
	return fmt.Sprintf("%s/%s/%s-%05d.parquet", dataDir, a.night.Date, a.prefix, file)
}

// run also succeeds if another job has come between. The table then shows what is left to do.
func (a *commitAttempt) run(ctx context.Context) (err error) {
	if err := a.checkTakes(a.base, a.night); err != nil {
		return err
	}
	if err := a.checkReplaces(ctx); err != nil {
		return err
	}
	if err := a.begin(ctx); err != nil {
		return err
	}
	var manifest iceberg.Manifest
	if manifest.Files, err = a.rows.write(ctx, a); err != nil {
		return err
	}
	// On a disk, another export's files may have the same names.
	if now, err := a.night.loadSource(ctx, a.source.folder); err != nil || now.digest != a.source.digest {
		return err
	}
	if manifest.Note, err = a.source.Text(); err != nil {
		return err
	}
	return a.commit(ctx, manifest)
}

// checkReplaces sets a.replaced, and fails if that is to stay.
func (a *commitAttempt) checkReplaces(ctx context.Context) error {
	listed, isHeld := a.base.nights[a.night.Date]
	if !isHeld {
		return nil
	}
	isSame := a.base.originOf(a.night.Date).digest == a.source.digest
	held, err := a.readNight(ctx, listed)
	switch {
	case isDamage(err) && (isSame || a.night.Overwrite):
		return nil
	case isDamage(err):
		return fmt.Errorf("%w; add --overwrite to replace that night", err)
	case err != nil:
		return err
	}
	if a.replaced = held; isSame {
		return nil
	}
	if err := a.night.checkIsNotOlder(ctx, a.at, held.export, a.source.Manifest); err != nil {
		return err
	}
	return a.night.checkKeepsData(a.at, held.export, a.source.Manifest)
}

// begin leaves a mark, by which a later run finds the attempt's files if this one is killed.
// With it, it makes sure that the store honours the conditions on which commits rest.
func (a *commitAttempt) begin(ctx context.Context) error {
	mark := inMetadata(a.prefix + ".begun")
	if err := putNew(ctx, a.at, mark, []byte(a.source.String())); err != nil {
		return err
	}
	for _, wrong := range []string{"", `"00000000000000000000000000000000"`} {
		err := a.at.Put(ctx, mark, wrong, []byte("again"))
		if err == nil {
			return fault.New(fault.BadRequest, "the store of %v ignores If-Match or If-None-Match, so it cannot hold a table", a.at)
		} else if !errors.Is(err, objects.ErrChanged) {
			return err
		}
	}
	return nil
}

// putNew writes a file whose name is random. If it is there already, an earlier try has written it.
func putNew(ctx context.Context, at folder, name string, content []byte) error {
	if err := at.Put(ctx, name, "", content); !errors.Is(err, objects.ErrChanged) {
		return err
	}
	_, err := at.Size(ctx, name)
	return err
}

func (a *commitAttempt) commit(ctx context.Context, manifest iceberg.Manifest) error {
	date, err := iceberg.ParseDate(a.night.Date)
	if err != nil {
		return err
	}
	var dropped []iceberg.DataFile
	if a.replaced != nil {
		manifest, dropped = manifest.Replacing(a.replaced.Manifest, a.base.nights[a.night.Date])
	}
	first := a.newMetadata(a.source.Manifest, a.night.Period)
	content, err := manifest.Encode(first, date, a.rows.times(a.source.Manifest))
	if err != nil {
		return err
	}
	name := inMetadata(a.prefix + "-" + a.source.digest + ".avro")
	if err := putNew(ctx, a.at, name, content); err != nil {
		return err
	}
	_, err = a.change(ctx, func(current, next *version) (bool, error) {
		if current.hasOvertaken(a.origin) { // as its own commit does
			return false, nil
		}
		if !a.isUpgrade { // which may be of a night that an earlier job has made
			if err := a.checkTakes(current, a.night); err != nil {
				return false, err
			}
			next.Properties[jobProperty] = describeJob(a.source.Manifest)
		}
		if current.number == 0 {
			maps.Copy(first.Properties, next.Properties)
			next.Metadata = first
		}
		snapshot := a.newSnapshot(current, next)
		next.nights[a.night.Date] = manifest.Listed(next.path(name), len(content), date, snapshot)
		if next.removal, err = a.recordRemoval(ctx, next, snapshot, date, dropped); err != nil {
			return false, err
		}
		return true, a.addSnapshot(ctx, next, snapshot)
	})
	return err
}

func (a *commitAttempt) newSnapshot(current, next *version) iceberg.Snapshot {
	s := iceberg.Snapshot{
		ID: 1 + rand.Int64N(math.MaxInt64), Sequence: next.number, Millis: a.now().UnixMilli(),
		ManifestList: next.path(inMetadata(fmt.Sprintf("snap-%d-%s.avro", next.number, newID()))),
		Summary:      map[string]string{"operation": "append", nightSummary: a.night.Date},
	}
	if current.number > 0 { // readers refuse a log of snapshots that goes back in time
		s.ParentID, s.Millis = current.Current().ID, max(s.Millis, current.Current().Millis+1)
	}
	if replaced, isHeld := current.nights[a.night.Date]; isHeld {
		s.Summary["operation"], s.Summary[replacedSummary] = "overwrite", path.Base(replaced.Path)
	}
	return s
}

// addSnapshot writes the list of next's nights, and makes s its current snapshot.
func (a *commitAttempt) addSnapshot(ctx context.Context, next *version, s iceberg.Snapshot) error {
	var list []iceberg.Listed
	if next.removal != nil {
		list = append(list, *next.removal)
	}
	for _, date := range slices.Sorted(maps.Keys(next.nights)) {
		list = append(list, next.nights[date])
	}
	s.Summary[rowsSummary], s.Summary[filesSummary] = totalsOf(list)
	next.Snapshots = append(next.Snapshots, s)
	next.expire(a.now())
	content, err := iceberg.EncodeList(s, list)
	if err != nil {
		return err
	}
	return putNew(ctx, a.at, inMetadata(path.Base(s.ManifestList)), content)
}
