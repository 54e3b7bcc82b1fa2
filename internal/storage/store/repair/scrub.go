package repair

import (
	"cmp"
	"context"
	"errors"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
	"kestrelgrid.example/sluice/internal/storage/store/version"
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
func (s *Repairer) ScrubProgress() ScrubProgress {
	s.scrubbing.Lock()
	defer s.scrubbing.Unlock()
	progress := ScrubProgress{Position: s.scrub}
	for f := range s.versions.Current().Files {
		if f.Damaged.Load() {
			progress.Damaged = append(progress.Damaged, f.Extent)
		}
	}
	return progress
}

// ResumeScrub makes the next Scrub go on from where an earlier process was.
func (s *Repairer) ResumeScrub(progress ScrubProgress) {
	s.scrubbing.Lock()
	defer s.scrubbing.Unlock()
	s.scrub = progress.Position
	for _, extent := range progress.Damaged {
		s.Suspect(extent, "it was damaged before the restart")
	}
}

// Suspect has the file with this size and checksum mended, if there is one.
func (s *Repairer) Suspect(extent tree.Extent, why string) {
	for f := range s.versions.Current().Files {
		if f.Extent == extent {
			s.versions.ReportDamage(f, disk.Corrupt(s.versions.FilePath(f.Number, f.Suffix), "%s", why))
		}
	}
}

// Scrub checks about so many more bytes against their checksums. It reports whether it has finished a
// pass over all files; the next call then starts another. What it finds goes to OnDamage.
func (s *Repairer) Scrub(ctx context.Context, bytes int64) (finished bool, err error) {
	if err := s.scrubbing.Enter(ctx); err != nil {
		return false, err
	}
	defer s.scrubbing.Unlock()
	v, err := s.versions.Acquire()
	if err != nil {
		return false, err
	}
	defer v.Release()
	if s.scrub.Last == 0 {
		s.scrub = scrub{Last: s.versions.LastFile.Load()}
	}
	var buffer []byte
	for bytes > 0 && ctx.Err() == nil {
		f, found := s.scrub.next(&v.Contents)
		if !found {
			if s.scrub.Last = 0; s.scrub.Unread {
				return false, errors.New("the pass has left out files that could not be read")
			}
			return true, s.scrubManifest()
		}
		size := min(f.Extent.Size-s.scrub.Checked.Size, 256<<10)
		bytes -= size
		buffer, err = f.Sequential().Fetch(buffer, s.scrub.Checked.Size, int(size))
		if err == nil {
			err = cmp.Or(s.checkName(f), s.scrub.add(f, buffer))
		}
		if errors.Is(s.versions.Notice(err), disk.ErrCorrupt) {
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
func (s *Repairer) checkName(f version.File) error {
	switch info, err := s.versions.FS.Stat(s.versions.FilePath(f.Number, f.Suffix)); {
	case err != nil:
		return cmp.Or(s.versions.Err(), disk.ReadError(f.Disk.Path, err)) // a store that is replaced is closed first
	case info.Size() < f.Extent.Size:
		return disk.Corrupt(f.Disk.Path, "a shorter file has taken its name")
	default:
		return nil
	}
}

// next returns the file to go on with.
func (s *scrub) next(c *version.Contents) (next version.File, found bool) {
	for f := range c.FilesAndExcerpts {
		if s.File <= f.Number && f.Number <= s.Last && (!found || f.Number < next.Number) {
			next, found = f, true
		}
	}
	if found && (next.Number != s.File || next.Extent != s.Whole) {
		s.skipTo(next.Number)
		s.Whole = next.Extent
	}
	return next, found
}

func (s *scrub) skipTo(file int64) { *s = scrub{Last: s.Last, File: file, Unread: s.Unread} }

func (s *scrub) add(f version.File, data []byte) error {
	s.Checked.Size += int64(len(data))
	s.Checked.Checksum = disk.Extend(s.Checked.Checksum, data)
	if s.Checked.Size < f.Extent.Size {
		return nil
	}
	if s.Checked.Checksum != f.Extent.Checksum {
		return disk.Corrupt(f.Disk.Path, "wrong checksum")
	}
	s.skipTo(f.Number + 1)
	return nil
}

// scrubManifest writes the manifest again unless both its copies are sound.
func (s *Repairer) scrubManifest() error {
	data, err := s.versions.ReadManifest()
	if err != nil && !errors.Is(err, disk.ErrCorrupt) {
		return err
	}
	if version.IsWholeManifest(data) {
		return nil
	}
	s.versions.Log.Warn("the store's manifest is damaged, and is written again")
	return s.versions.Commit(nil, nil, func(*version.Contents) {})
}
