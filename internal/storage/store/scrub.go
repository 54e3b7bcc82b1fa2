package store

import (
	"cmp"
	"context"
	"errors"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// scrub is the position of a pass over the files, which goes in the order of their numbers.
type scrub struct {
	Last int64 // the number of the pass's last file, or 0 between passes
	File int64 // earlier files are done
	// Checked is the size and checksum of that file so far, and Whole what they must come to.
	Checked, Whole tree.Extent
	// Unread says that the pass has left out a file which could not be read, though no damage showed.
	Unread bool
}

// ScrubProgress is what a scrub should remember across a restart. It knows
// files by their sizes and checksums, since a number may be given again.
type ScrubProgress struct {
	Position scrub
	Damaged  []tree.Extent
}

// ScrubProgress waits for a running Scrub, and returns how far the pass is.
func (s *Store) ScrubProgress() ScrubProgress {
	s.scrubbing.Lock()
	defer s.scrubbing.Unlock()
	progress := ScrubProgress{Position: s.scrub}
	for f := range s.view.Load().files {
		if f.damaged.Load() {
			progress.Damaged = append(progress.Damaged, f.extent)
		}
	}
	return progress
}

// ResumeScrub makes the next Scrub go on from where an earlier process was.
func (s *Store) ResumeScrub(progress ScrubProgress) {
	s.scrubbing.Lock()
	defer s.scrubbing.Unlock()
	s.scrub = progress.Position
	for _, extent := range progress.Damaged {
		s.Suspect(extent, "it was damaged before the restart")
	}
}

// Suspect has the file with this size and checksum mended, if there is one.
func (s *Store) Suspect(extent tree.Extent, why string) {
	for f := range s.view.Load().files {
		if f.extent == extent {
			s.reportDamage(f, disk.Corrupt(s.filePath(f.Number, f.suffix), "%s", why))
		}
	}
}

// Scrub checks about so many more bytes against their checksums. It reports whether it has finished a
// pass over all files; the next call then starts another. What it finds goes to OnDamage.
func (s *Store) Scrub(ctx context.Context, bytes int64) (finished bool, err error) {
	if err := s.scrubbing.Enter(ctx); err != nil {
		return false, err
	}
	defer s.scrubbing.Unlock()
	v, err := s.acquire()
	if err != nil {
		return false, err
	}
	defer v.release()
	if s.scrub.Last == 0 {
		s.scrub = scrub{Last: s.lastFile.Load()}
	}
	var buffer []byte
	for bytes > 0 && ctx.Err() == nil {
		f, found := s.scrub.next(&v.contents)
		if !found {
			if s.scrub.Last = 0; s.scrub.Unread {
				return false, errors.New("the pass has left out files that could not be read")
			}
			return true, s.scrubManifest()
		}
		size := min(f.extent.Size-s.scrub.Checked.Size, 256<<10)
		bytes -= size
		buffer, err = f.sequential().Fetch(buffer, s.scrub.Checked.Size, int(size))
		if err == nil {
			err = cmp.Or(s.checkName(f), s.scrub.add(f, buffer))
		}
		if errors.Is(s.notice(err), ErrCorrupt) {
			s.scrub.skipTo(f.Number + 1)
		} else if err != nil {
			s.scrub.skipTo(f.Number + 1)
			s.scrub.Unread = true
			return false, err
		}
	}
	return false, context.Cause(ctx)
}

// checkName fails unless the next start would find a file. One that has been removed can still be read while it is open.
func (s *Store) checkName(f file) error {
	switch info, err := s.fs.Stat(s.filePath(f.Number, f.suffix)); {
	case err != nil:
		return cmp.Or(s.err(), disk.ReadError(f.disk.Path, err)) // a store that is replaced is closed first
	case info.Size() < f.extent.Size:
		return disk.Corrupt(f.disk.Path, "a shorter file has taken its name")
	default:
		return nil
	}
}

// next returns the file to go on with.
func (s *scrub) next(c *contents) (next file, found bool) {
	for f := range c.filesAndExcerpts {
		if s.File <= f.Number && f.Number <= s.Last && (!found || f.Number < next.Number) {
			next, found = f, true
		}
	}
	if found && (next.Number != s.File || next.extent != s.Whole) {
		s.skipTo(next.Number)
		s.Whole = next.extent
	}
	return next, found
}

func (s *scrub) skipTo(file int64) { *s = scrub{Last: s.Last, File: file, Unread: s.Unread} }

func (s *scrub) add(f file, data []byte) error {
	s.Checked.Size += int64(len(data))
	s.Checked.Checksum = disk.Extend(s.Checked.Checksum, data)
	if s.Checked.Size < f.extent.Size {
		return nil
	}
	if s.Checked.Checksum != f.extent.Checksum {
		return disk.Corrupt(f.disk.Path, "wrong checksum")
	}
	s.skipTo(f.Number + 1)
	return nil
}

// scrubManifest writes the manifest again unless both its copies are sound.
func (s *Store) scrubManifest() error {
	data, err := s.readManifest()
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return err
	}
	if isWholeManifest(data) {
		return nil
	}
	s.opts.Log.Warn("the store's manifest is damaged, and is written again")
	return s.commit(nil, nil, func(*contents) {})
}

// notice returns err, and notes the damage if err reports any.
func (s *Store) notice(err error) error {
	if err == nil {
		return nil
	}
	if damage, ok := errors.AsType[*disk.CorruptError](err); ok {
		for f := range s.view.Load().filesAndExcerpts {
			if f.disk.Path == damage.Path {
				s.reportDamage(f, damage)
			}
		}
	}
	if isExcerptDamage(err) {
		s.jobs.update(nil)
	}
	return err
}

func (s *Store) reportDamage(f file, err error) {
	switch {
	case f.damaged.Swap(true):
	case f.suffix == excerptSuffix:
		s.opts.Log.Warn("an excerpt is damaged, and is made again", "error", err)
	default:
		s.announceDamage(err)
	}
}

func (s *Store) announceDamage(err error) {
	s.opts.Log.Error("a file of the store is damaged", "error", err)
	if s.opts.OnDamage != nil {
		s.opts.OnDamage(err)
	}
}
