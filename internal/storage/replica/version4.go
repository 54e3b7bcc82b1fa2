package replica

import (
	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// This file is for disks from before version 5. raft/version4.go explains how their shard converts them.

const (
	// version4 is the oldest that a shard runs at. An older disk is of that version once this release has opened it.
	version4      = 4
	newestVersion = wal.NewestVersion
)

// noteUpgrade follows the opening of a log.
func (s *session) noteUpgrade(found wal.Contents) {
	if found.State.Version >= version4 || found.Log.Last().Index == 0 || s.cfg.OnUpgrade == nil {
		return
	}
	if err := s.cfg.OnUpgrade(); err != nil {
		s.cfg.Log.Error("the upgrade is not recorded for backups and overrides", "error", err)
	}
}

// checkVersion refuses a peer that has gone back to a release which could not read this replica's entries.
func (m *messenger) checkVersion(peer envelope) error {
	if version := m.peers.view.Load().Version; peer.Knows < version {
		return fault.New(fault.Unavailable, "%s knows only version %d, and its shard uses %d; upgrade it",
			nameOf(m.peers.nodes, peer.Node), peer.Knows, version)
	}
	return nil
}

// mayUpgrade reports whether only the map's answer keeps the shard from version 5.
func (s *session) mayUpgrade() bool {
	for _, peer := range raft.Peers(s.self) {
		if status, reachable := s.node.Peer(peer); !reachable || status.Knows < raft.NamesNodes {
			return false
		}
	}
	return s.node.Leader() == s.self && s.node.Status().Version < min(s.cfg.knows, raft.NamesNodes)
}

// hasMissedLoss reports whether an entry records that the other stores have each given up damaged samples, as
// version 4 did. A store that took part has a note of it. Any other still holds the samples, and must be refilled.
func (s *session) hasMissedLoss(e raft.Entry) bool {
	return e.Kind == raft.Command && store.IsLoss(e.Data) &&
		datadir.ReadNote[store.Losses](s.dir, datadir.StoreDir+"/LOSS").Count <= s.store.Load().Losses().Count
}
