package replica

import (
	"context"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// This file is for the peers and the disks of release fd531f7c. raft/version4.go has the rule for versions.

const (
	// version4 is the oldest that a peer may know. An older disk is of that version once this release has opened it.
	version4      = 4
	newestVersion = wal.NewestVersion
)

// refusalsNote says that release fd531f7c left the log at version 4, whose leaders logged what they refused.
// The version alone does not tell: later releases give it to any older log.
const refusalsNote = "logs-refusals"

// noteUpgrade follows the opening of a log.
func (s *session) noteUpgrade(found wal.Contents) {
	var err error
	switch version := found.State.Version; {
	case version == version4 && found.IsMarked:
		err = s.dir.SaveNote(refusalsNote, true)
	case version < version4 && found.Log.Last().Index > 0 && s.cfg.OnUpgrade != nil:
		err = s.cfg.OnUpgrade()
	}
	if err != nil {
		s.cfg.Log.Error("the upgrade is not recorded for backups and overrides", "error", err)
	}
}

// HasRoster reports whether the shard uses version 5, so that a reader must ask who votes.
func (r *Replica) HasRoster() bool { return r.session.Load().view.Load().Version >= raft.NamesNodes }

// checkVersion refuses a peer that has gone back to a release which could not read this replica's entries.
func (m *messenger) checkVersion(peer envelope) error {
	if version := m.peers.view.Load().Version; peer.Knows < version {
		return fault.New(fault.Unavailable, "%s knows only version %d, and its shard uses %d; upgrade it",
			nameOf(m.peers.nodes, peer.Node), peer.Knows, version)
	}
	return nil
}

// mayUpgrade reports whether only the map's consent keeps the shard from version 5.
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

// oldWrite answers wire.OldWrite. That names neither its shard nor a later override, so only a replica takes it which
// is where release fd531f7c would look for it, and has had no such override.
func (r *Replica) oldWrite(ctx context.Context, from *topology.Node, encoded []byte) ([]byte, error) {
	req, err := wire.ParseOldWriteRequest(r.cfg.Self.Shard, encoded)
	switch v := r.session.Load().view.Load(); {
	case err != nil:
		return nil, err
	case !transport.IsOldCaller(ctx):
		return nil, fault.New(fault.ShardUnavailable, "it has been upgraded meanwhile")
	case v.edit(0).IsLong() || v.Roster.Term > 0 && v.Roster.Nodes != r.founders():
		return nil, fault.New(fault.ShardUnavailable, "the shard has had an override or a move, and needs this query server to be upgraded")
	}
	return r.answerWrite(ctx, from, req)
}
