package replica

import (
	"encoding/json"
	"errors"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

const (
	// Every scrubStep, the scrub checks scrubBytes of the files. It begins or resumes a pass at each
	// start, and then rests restPerPass times as long as the pass took, within the bounds below.
	scrubBytes       = 8 << 20
	scrubStep        = time.Second
	restPerPass      = 60
	minRest, maxRest = time.Minute, 24 * time.Hour

	// These keep a scrubPass and a comparison in the data folder. They are not synced: without one, a pass begins again.
	scrubFile, compareFile = "scrub", "compare"
)

// A scrubPass checks all files against their checksums.
type scrubPass struct {
	Steps int
	Files store.ScrubProgress
}

// scrub goes over the whole store again and again, so that damage is found while the peers can still mend it.
func (s *session) scrub() {
	source := s.store.Load()
	pass := loadProgress[scrubPass](s, scrubFile)
	s.workers.Go(s.compareWithPeers)
	source.ResumeScrub(pass.Files)
	pass.Files.Damaged = nil
	for pause := scrubStep; ; {
		select {
		case <-time.After(pause):
		case <-s.mending.hurry:
		case <-s.ctx.Done():
			return
		}
		if current := s.store.Load(); current != source { // after a refill
			source, pass = current, scrubPass{}
		}
		finished, err := source.Scrub(s.ctx, scrubBytes)
		began := pass.Steps > 0
		pause, pass.Steps = scrubStep, pass.Steps+1
		switch {
		case errors.Is(err, store.ErrClosed), s.ctx.Err() != nil:
			continue
		case err != nil:
			s.cfg.Log.Warn("the scrub has failed, and will go on", "error", err)
			pause = minRest
		case finished:
			s.checked.Store(new(s.cfg.now()))
			s.discardDamaged()
			pause = min(max(time.Duration(pass.Steps)*restPerPass*scrubStep, minRest), maxRest)
			pass = scrubPass{}
		}
		if began || !finished { // a small store is done in one step, and has nothing to remember
			pass.Files.Position = source.ScrubProgress().Position // the damageFile has the rest
			s.saveProgress(scrubFile, &pass)
		}
	}
}

// loadProgress returns what saveProgress has left, or else the start of a pass.
func loadProgress[Pass any](s *session, name string) (pass Pass) {
	f, err := s.cfg.fs.Open(s.path(name))
	if err != nil {
		return pass
	}
	sealed, err := io.ReadAll(f)
	text, intact := disk.Unseal(sealed)
	if errors.Join(err, f.Close()) != nil || !intact || json.Unmarshal(text, &pass) != nil {
		return *new(Pass)
	}
	return pass
}

// saveProgress reports no failure, since the disk's own are noticed elsewhere, and a full one can still be scrubbed.
func (s *session) saveProgress(name string, pass any) {
	text, _ := json.Marshal(pass) // it is plain data
	fs, path := s.cfg.fs, s.path(name)
	f, err := fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	_, err = f.Write(disk.Seal(text))
	if errors.Join(err, f.Close()) == nil {
		_ = fs.Rename(path+".new", path)
	}
}
