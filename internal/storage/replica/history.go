package replica

import (
	"cmp"
	"errors"

	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
)

// The ends of a session whose history has changed.
var (
	errRestart = errors.New("a reseed has ended")
	// After errGivenUp the disk is set aside, and after errLogGivenUp only the log.
	errGivenUp    = errors.New("after an override or a return to older disks, the shard has gone on without what this disk holds")
	errLogGivenUp = errors.New("after an override, the shard has gone on without the end of this log")
)

// The log and the store each name their history, since either may go back to a copy alone.
var (
	errOlderStore = errors.New("the store is of an earlier history than the log, or of another founding")
	errOtherLog   = errors.New("the log is not of the store's history")
)

// matchHistories makes the log and the store name the same history, or fails if they are of different ones.
func (s *session) matchHistories(log *wal.Log, contents *wal.Contents) error {
	name, isNamed, err := datadir.ReadHistory(s.cfg.fs, s.dir.Path(datadir.StoreDir))
	if err != nil {
		return err
	}
	if s.storeBranch, err = datadir.ReadBranch(s.cfg.fs, s.dir.Path(datadir.StoreDir)); err != nil {
		return err
	}
	state, opened, stored := &contents.State, s.store.Load(), name.ID
	own := cmp.Or(state.History.ID, logid.FoundingHistory(logid.Era(state.Override.Term)))
	switch reach, former := max(opened.Applied(), opened.Mended()), state.Former; {
	case reach == 0:
		name.Founding = 0
	case name.Founding.Excludes(state.History.Founding):
		return errOlderStore
	case own.Admits(stored, state.Version):
	case own == 0 && state.Lost && contents.Log.Last().Index == 0:
		own, state.Joined = stored, [raft.Size]uint64{} // it has heard of those recoveries in another history
	case former != nil && former.ID.Admits(stored, 0) && reach <= former.Through: // a crash has come between the two
	case stored == 0 && state.History.LostAt == 0 && state.Override.Term == 0: // every later history has continued it
	case !isNamed && state.History.ID == 0 && stored < own && stored >= logid.FoundingHistory(log.StoreEra()):
		// An earlier release names an era in the store only once it has committed an entry in it.
	case stored.IsFounding() && stored < own:
		return errOlderStore
	default:
		return errOtherLog
	}
	state.History.ID, state.History.Founding = own, cmp.Or(state.History.Founding, name.Founding)
	s.renameDamagedStores(state)
	state.Former, s.storeFounding = nil, state.History.Founding
	return s.nameStore(state.History)
}

func (s *session) nameStore(h raft.History) error {
	return datadir.NameHistory(s.cfg.fs, s.dir.Path(datadir.StoreDir), h)
}

// renameDamagedStores has the stores that were set aside follow the log into a new history.
func (s *session) renameDamagedStores(state *raft.State) {
	if state.Former == nil {
		return
	}
	if err := s.dir.RenameDamagedStores(*state.Former, state.History); err != nil {
		s.cfg.Log.Warn("a store that was set aside can now supply only exact copies", "error", err)
	}
}

// followLog gives the store the history that the log has just saved, before anything of it is applied.
func (s *session) followLog() error {
	s.followBranch()
	state := s.node.State()
	if state.Former == nil && state.History.Founding == s.storeFounding {
		return nil
	}
	s.renameDamagedStores(&state)
	err := s.nameStore(state.History)
	if err == nil {
		s.node.Stamped()
		s.storeFounding = state.History.Founding
	}
	return err
}

// keepTail copies the entries that an update drops, if they may have been saved.
func (s *session) keepTail(update raft.Update) error {
	if !update.KeepTail {
		return nil
	}
	into := s.dir.Path(datadir.OverriddenDir)
	s.cfg.Log.Warn("the end of the log is copied aside, since a return to older disks may have lost it", "into", into)
	return s.log.CopyTail(into)
}

// checkOutcome ends the session if the node's changes must not be saved.
func (s *session) checkOutcome() {
	switch s.node.Outcome() {
	case raft.GoesOn, raft.Restart:
	case raft.Contradicted:
		s.End(errContradicted)
	case raft.LogGivenUp:
		s.End(errLogGivenUp)
	case raft.GivenUp:
		s.frozenFor = s.node.State().Frozen
		s.End(errGivenUp)
	}
}
