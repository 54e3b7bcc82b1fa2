package replica

import (
	"encoding/json"
	"errors"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

const (
	// Every scrubStep, the scrub checks scrubBytes of the files, or compares some slices with the peers. It begins or
	// resumes a pass at each start, and then rests restPerPass times as long as the pass took, within the bounds below.
	scrubBytes       = 8 << 20
	scrubSlices      = 16
	scrubStep        = time.Second
	restPerPass      = 60
	minRest, maxRest = time.Minute, 24 * time.Hour

	// scrubFile keeps a scrubPass in the data folder. It is not synced: without it, the pass only begins again.
	scrubFile = "scrub"
)

// A scrubPass checks all files against their checksums, and then compares all samples with the peers'.
type scrubPass struct {
	Steps int
	Files store.ScrubProgress
	// Slice is the next to compare, once the files are done.
	Slice *store.Slice `json:",omitzero"`
	// Differences are those that this pass has found, and Doubts says with which peers it could not compare all.
	Differences [raft.Size]*store.Slice
	Doubts      [raft.Size]bool
	// Silent peers have let a call time out. Waiting for them at each slice would hold up the next pass.
	Silent [raft.Size]bool
}

// scrub goes over the whole store again and again, so that damage is found while the peers can still mend it.
func (s *session) scrub() {
	source := s.store.Load()
	pass := s.loadScrub()
	source.ResumeScrub(pass.Files)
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
		finished, err := s.scrubStep(source, &pass)
		began := pass.Steps > 0
		pause, pass.Steps = scrubStep, pass.Steps+1
		switch {
		case errors.Is(err, store.ErrClosed), s.ctx.Err() != nil:
			continue
		case err != nil:
			s.cfg.Log.Warn("the scrub has failed, and will go on", "error", err)
			pause = minRest
		case finished:
			pause = min(max(time.Duration(pass.Steps)*restPerPass*scrubStep, minRest), maxRest)
			pass = scrubPass{}
		}
		if began || !finished { // a small store is done in one step, and has nothing to remember
			pass.Files = source.ScrubProgress()
			s.saveScrub(&pass)
		}
	}
}

func (s *session) scrubStep(source *store.Store, pass *scrubPass) (finished bool, err error) {
	if pass.Slice == nil {
		if finished, err = source.Scrub(s.ctx, scrubBytes); !finished || err != nil {
			return false, err
		}
		s.checked.Store(new(s.cfg.now()))
		s.discardDamaged()
		if !s.uses(version3) {
			return true, nil
		}
		pass.Slice = new(source.FirstSlice())
	}
	return s.compareSome(source, pass), nil
}

func (s *session) loadScrub() (pass scrubPass) {
	f, err := s.cfg.fs.Open(s.path(scrubFile))
	if err != nil {
		return scrubPass{}
	}
	sealed, err := io.ReadAll(f)
	text, intact := disk.Unseal(sealed)
	if errors.Join(err, f.Close()) != nil || !intact || json.Unmarshal(text, &pass) != nil {
		return scrubPass{}
	}
	return pass
}

// saveScrub reports no failure, since the disk's own are noticed elsewhere, and a full one can still be scrubbed.
func (s *session) saveScrub(pass *scrubPass) {
	text, _ := json.Marshal(pass) // it is plain data
	fs, path := s.cfg.fs, s.path(scrubFile)
	f, err := fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	_, err = f.Write(disk.Seal(text))
	if errors.Join(err, f.Close()) == nil {
		_ = fs.Rename(path+".new", path)
	}
}
