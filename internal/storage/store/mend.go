package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
)

// MendOptions say where a mend gets what the store has lost.
type MendOptions struct {
	Peers []Peer
	// PageBytes is how much it asks for at once.
	PageBytes int
	// AcceptLoss gives up the samples that no peer can supply.
	AcceptLoss bool
}

// Mended returns the last entry whose effects a mend may have brought from a peer that was ahead. Until the
// store has applied it, its samples are those of no single place in the log, and it answers no scan.
func (s *Store) Mended() uint64 { return s.view.Load().Mended }

// Mend rewrites each file that is known to be damaged, from what is left of it and from the peers.
// A file that cannot be mended stays as it is, and holds up no other. The error is ErrOutOfStep if
// the peers have dropped series that a table has lost: then only a copy of a whole store helps.
func (s *Store) Mend(ctx context.Context, opts MendOptions) (err error) {
	// Tables come first, since a segment is rewritten by walking them.
	for f := range s.view.Load().files {
		if !f.damaged.Load() {
			continue
		}
		m := &mender{store: s, ctx: ctx, peers: opts.Peers, pageBytes: opts.PageBytes, acceptLoss: opts.AcceptLoss}
		if failure := s.notice(m.mend(f.Number)); failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", s.filePath(f.Number, f.suffix), failure))
		}
	}
	return err
}

// A mender mends one file.
type mender struct {
	store      *Store
	ctx        context.Context
	peers      []Peer
	pageBytes  int
	acceptLoss bool

	contents *contents
	reach    uint64 // of the pages that this attempt has fetched
}

func (m *mender) stopped() error { return cmp.Or(m.ctx.Err(), m.store.stopped()) }

// mend does nothing if the file has gone meanwhile.
func (m *mender) mend(number int64) error {
	c, h, err := m.store.jobs.claim(m.ctx, number)
	if h == nil {
		return err
	}
	defer m.store.jobs.unclaim(c, h)
	m.contents = &c.contents
	if i := slices.IndexFunc(c.Tables, func(f *tableFile) bool { return f.handle == h }); i >= 0 {
		err = m.mendTable(c.Tables[i])
	} else {
		i := slices.IndexFunc(c.Segments, func(f *segmentFile) bool { return f.handle == h })
		err = m.mendSegment(c.Segments[i])
	}
	if err == nil {
		m.store.opts.Log.Info("mended a file of the store", "file", number)
	}
	return err
}
