package store

import (
	"context"
	"errors"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// scrub is the position of a pass over the files, which goes in the order of their numbers.
type scrub struct {
	last     int64 // the number of the pass's last file, or 0 between passes
	file     int64 // earlier files are done
	checked  int64 // the bytes of that file so far
	checksum uint32
}

// Scrub checks about so many more bytes against their checksums. It reports whether it has finished a
// pass over all files; the next call then starts another. What it finds goes to OnDamage and Damage.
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
	if s.scrub.last == 0 {
		s.scrub = scrub{last: s.lastFile.Load()}
	}
	var buffer []byte
	for bytes > 0 && ctx.Err() == nil {
		f, found := s.scrub.next(&v.contents)
		if !found {
			s.scrub.last = 0
			return true, s.scrubManifest()
		}
		size := min(f.extent.Size-s.scrub.checked, 256<<10)
		bytes -= size
		buffer, err = f.sequential().Fetch(buffer, s.scrub.checked, int(size))
		if err == nil {
			err = s.scrub.add(f, buffer)
		}
		if errors.Is(s.notice(err), ErrCorrupt) {
			s.scrub.skipTo(f.Number + 1)
		} else if err != nil {
			return false, err
		}
	}
	return false, context.Cause(ctx)
}

// next returns the file to go on with.
func (s *scrub) next(c *contents) (next file, found bool) {
	for f := range c.files {
		if s.file <= f.Number && f.Number <= s.last && (!found || f.Number < next.Number) {
			next, found = f, true
		}
	}
	if found && next.Number != s.file {
		s.skipTo(next.Number)
	}
	return next, found
}

func (s *scrub) skipTo(file int64) { *s = scrub{last: s.last, file: file} }

func (s *scrub) add(f file, data []byte) error {
	s.checked += int64(len(data))
	s.checksum = disk.Extend(s.checksum, data)
	if s.checked < f.extent.Size {
		return nil
	}
	if s.checksum != f.extent.Checksum {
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
	if _, intact := disk.Unseal(data); intact {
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
		for f := range s.view.Load().files {
			if f.disk.Path == damage.Path {
				s.reportDamage(f.handle, damage)
			}
		}
	}
	return err
}

func (s *Store) reportDamage(h *handle, err error) {
	if h.damaged.Swap(true) {
		return
	}
	s.opts.Log.Error("a file of the store is damaged", "error", err)
	if s.opts.OnDamage != nil {
		s.opts.OnDamage(err)
	}
}
