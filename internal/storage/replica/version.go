package replica

import (
	"context"
	"math/bits"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
)

// The versions of what replicas log, say to each other and keep in their stores. raft/version.go has the rule.
const (
	// version2 is the first with a log. It has no way to name itself, and refuses a message that does.
	version2 = 2
	version3 = 3
	// version4 logs withdrawals, losses and refused samples.
	// Its messages tell of leaps of the term, and of a store that is ahead of its log.
	version4 = 4

	newestVersion = wal.NewestVersion
)

// uses reports whether all three replicas know a version, so that its entries, calls and files may be used.
// Once true it stays so, unless the log is lost: then it is false until a peer has been heard.
func (r *Replica) uses(version uint64) bool { return r.version.Load() >= version }

// recordUpgrade calls Config.OnUpgrade, the first time.
func (r *Replica) recordUpgrade() {
	if r.cfg.OnUpgrade == nil {
		return
	}
	r.upgrade.Do(func() {
		if err := r.cfg.OnUpgrade(); err != nil {
			r.cfg.Log.Error("the upgrade is not recorded for backups", "error", err)
		}
	})
}

// newIncarnation returns a number for one start. It ends in a zero bit for each version after 2,
// so it tells a peer what this replica knows, in a message that version 2 can still read.
func (r *Replica) newIncarnation() uint64 {
	lowest := uint64(1) << (r.cfg.knows - version2)
	return r.cfg.random()&^(lowest-1) | lowest
}

// impliedVersion returns the version that a replica with this incarnation knows.
func impliedVersion(incarnation uint64) uint64 {
	return version2 + uint64(bits.TrailingZeros64(incarnation))
}

// readsExtension reports whether a request to a peer may have an extension.
func (s *session) readsExtension(peer int) bool {
	status, reachable := s.node.Peer(peer)
	return s.cfg.knows >= version3 && (s.uses(version3) || reachable && status.Knows >= version3)
}

// checkVersion refuses a peer that has gone back to a release which could not read this replica's entries.
func (s *session) checkVersion(peer envelope) error {
	if peer.extended && s.cfg.knows == version2 {
		return errMalformed
	}
	if version := s.version.Load(); peer.Knows < version {
		return fault.New(fault.Unavailable, "%s knows only version %d, and its shard uses %d; upgrade it",
			s.name(peer.From), peer.Knows, version)
	}
	return nil
}

// askCommit asks a peer how far it has committed.
func (s *session) askCommit(ctx context.Context, peer int) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	status, err := s.askStatus(ctx, peer)
	return status.Commit.Index, err
}
