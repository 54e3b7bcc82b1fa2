package store

import (
	"context"

	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// These calls make a store differ from one that has applied the same log. So both other replicas must copy it afterwards.

// Hindsight is what the rest of a log tells about one of its commands.
type Hindsight struct {
	// HasNewKeys says that none of the command's keys had a number.
	HasNewKeys bool
	// ReplacedBelow is above every number that a later Replace names.
	ReplacedBelow uint64
}

// mayMissReplacement reports whether a later Replace may name the series of a key by a number that does not reach it here.
func (h Hindsight) mayMissReplacement(s *version.State, mayBeLostKey bool) bool {
	return s.FirstDoubted > 0 && (h.ReplacedBelow > s.FirstDoubted || h.ReplacedBelow > 0 && mayBeLostKey)
}

// ApplyAlone is Apply for a store that may have given up keys or samples since the command was logged.
func (s *Store) ApplyAlone(ctx context.Context, index uint64, cmd []byte, h Hindsight) error {
	return s.applyAlone(ctx, index, cmd, h, nil)
}

// ApplyPastDamage is ApplyAlone where damage keeps the store from comparing some samples with those that it has saved.
// It drops those, since they may have been refused. It compares each time by itself, and so drops every value for a time or none.
func (s *Store) ApplyPastDamage(ctx context.Context, index uint64, cmd []byte, h Hindsight) error {
	dropped := incomparable{times: version.NoTimes}
	err := s.applyAlone(ctx, index, cmd, h, &dropped)
	if err == nil && dropped.samples > 0 {
		s.versions.Log.Warn("samples of a write are given up for good, since those that they may repeat cannot be read",
			"index", index, "samples", dropped.samples, "from", repair.FormatTime(dropped.times.Start), "to", repair.FormatTime(dropped.times.End))
	}
	return err
}

// incomparable sums up the samples that ApplyPastDamage has dropped.
type incomparable struct {
	samples int
	times   piece.Range
}

func (s *Store) applyAlone(ctx context.Context, index uint64, cmd []byte, h Hindsight, dropped *incomparable) error {
	if command.KindOf(cmd) == command.Drop && s.machine.state.FirstDoubted > 0 { // it might drop other series than it means
		if err := s.Flush(ctx); err != nil {
			return err
		}
		if err := s.GiveUpPreparedWrites(ctx); err != nil {
			return err
		}
		cmd = nil
	}
	cmd, err := s.adapt(ctx, index, cmd, h)
	if err == nil {
		_, err = s.applyEntry(ctx, index, cmd, dropped)
	}
	return err
}

// adapt returns a command for this store's generation, without what may have been refused or might go to the wrong series.
//
// A Write is from before version 5, and each store compared it by itself. Once keys are lost, so are samples for which
// that comparison may have refused it. So only its keys are applied.
//
// A key that is lost here seems new. It takes a number that the leader gave to the next new series, and so on.
// That only ever uses more numbers than the leader did. So a command that names the last one ends the doubt.
func (s *Store) adapt(ctx context.Context, index uint64, cmd []byte, h Hindsight) ([]byte, error) {
	if !command.HasSamples(cmd) {
		return cmd, nil
	}
	if err := s.enter(ctx); err != nil {
		return nil, err
	}
	defer s.applying.Unlock()
	v, state := s.versions.Current(), &s.machine.state
	if command.KindOf(cmd) == command.Attach { // it names every series by its key
		if v.KeyBreaks > 0 {
			state.DoubtNextNumbers()
		}
		if h.mayMissReplacement(state, v.KeyBreaks > 0) {
			s.warnOfDoubt(index)
			return nil, nil
		}
		return cmd, nil
	}
	write, err := command.ReadDraft(cmd)
	if err != nil || !v.HasOnlyLostKeysSince(write.Generation) {
		return cmd, err
	}
	if !state.HasSkipped && write.Names(state.NextNumber-1) {
		state.FirstDoubted = 0
	}
	if state.HasSkipped && write.Kind == command.Accepted { // a lost deletion may have freed its times
		write.Kind = command.Replace
	}
	hasLostKeys := write.Generation != v.Generation()
	if hasLostKeys && write.Kind == command.Write && write.LeaveOutAll() {
		s.versions.Log.Warn("samples of a write are given up for good, since those that they may repeat have lost their keys", "index", index)
	}
	if first := state.FirstDoubted; first > 0 && write.LeaveOutNumbersFrom(first) {
		s.warnOfDoubt(index)
	}
	mayBeLostKey := hasLostKeys && len(write.Keys) > 0 && !h.HasNewKeys
	if mayBeLostKey {
		state.DoubtNextNumbers()
	}
	if h.mayMissReplacement(state, mayBeLostKey) && write.LeaveOutKeyed() {
		s.warnOfDoubt(index)
	}
	write.Generation = v.Generation()
	return write.Encode(), nil
}

func (s *Store) warnOfDoubt(index uint64) {
	s.versions.Log.Warn("samples of a write are given up for good, since a lost key or entry leaves their series in doubt", "index", index)
}

// NoteLostEntry tells ApplyAlone that the next entry is unknown. It may have named new series.
func (s *Store) NoteLostEntry(ctx context.Context) error {
	if err := s.enter(ctx); err != nil {
		return err
	}
	defer s.applying.Unlock()
	s.machine.state.DoubtNextNumbers()
	s.machine.state.HasSkipped = true
	return nil
}

// GiveUpPreparedWrites durably makes every write that has been prepared so far Stale, also for ApplyAlone.
func (s *Store) GiveUpPreparedWrites(ctx context.Context) error {
	if err := s.enter(ctx); err != nil {
		return err
	}
	defer s.applying.Unlock()
	err := s.versions.Commit(nil, nil, func(c *version.Contents) { c.Breaks, c.KeyBreaks = c.Breaks+1, 0 })
	s.cache.drop(s.versions.Current().Generation(), version.NumberSet{})
	return err
}
