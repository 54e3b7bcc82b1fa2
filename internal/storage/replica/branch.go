package replica

import (
	"context"
	"encoding/json"

	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/peer"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// A store names its branch, so that it can be told from one with lost writes when its log is gone. See raft/branch.go.

// branchCall returns that of a replica's store, as a raft.Position in JSON.
const branchCall = "shard.branch"

func (s *session) answerBranch(context.Context, int, []byte) ([]byte, error) {
	branch, err := datadir.ReadBranch(s.cfg.fs, s.dir.Path(datadir.StoreDir))
	if err != nil {
		return nil, err
	}
	return json.Marshal(branch)
}

// followBranch gives the store the log's branch. Until that succeeds, the store would at worst be kept for nothing.
func (s *session) followBranch() {
	if err := s.store.Follow(s.node.Branch()); err != nil {
		s.cfg.Log.Warn("the store has not noted its shard's last cold start", "error", err)
	}
}

// nameCopy gives the store that a refill has copied its source's branch, and the log's history.
func (s *session) nameCopy(ctx context.Context, dir string, source int) error {
	var branch raft.Position
	reply, err := peer.Ask(ctx, storePeers{s.peers}, source, branchCall, nil, callTimeout)
	if err == nil {
		err = json.Unmarshal(reply, &branch)
	}
	if err != nil {
		return err
	}
	if err := datadir.NameBranch(s.cfg.fs, dir, branch); err != nil {
		return err
	}
	if err := disk.SyncDir(s.cfg.fs, dir); err != nil { // the copy outruns the log, and so must not lose its branch in a crash
		return err
	}
	return datadir.NameHistory(s.cfg.fs, dir, s.view.Load().History)
}
