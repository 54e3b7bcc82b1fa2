package version

import (
	"errors"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// Notice returns err, and notes the damage if err reports any.
func (s *Set) Notice(err error) error {
	if err == nil {
		return nil
	}
	if damage, ok := errors.AsType[*disk.CorruptError](err); ok {
		for f := range s.Current().FilesAndExcerpts {
			if f.Disk.Path == damage.Path {
				s.ReportDamage(f, damage)
			}
		}
	}
	if IsExcerptDamage(err) && s.opts.OnExcerptDamage != nil {
		s.opts.OnExcerptDamage()
	}
	return err
}

// ReportDamage marks a file as damaged, and announces that the first time.
func (s *Set) ReportDamage(f File, err error) {
	switch {
	case f.Damaged.Swap(true):
	case f.Suffix == ExcerptSuffix:
		s.Log.Warn("an excerpt is damaged, and is made again", "error", err)
	default:
		s.AnnounceDamage(err)
	}
}

// AnnounceDamage logs err, and passes it to Options.OnDamage.
func (s *Set) AnnounceDamage(err error) {
	s.Log.Error("a file of the store is damaged", "error", err)
	if s.opts.OnDamage != nil {
		s.opts.OnDamage(err)
	}
}
