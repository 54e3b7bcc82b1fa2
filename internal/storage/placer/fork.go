package placer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/storage/placer/register"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
)

// A Line is one of several in which the map has gone on.
type Line struct {
	// Node has its latest copy.
	Node    string   `json:"node"`
	Placers []string `json:"placers"`
}

// A ForkError lists the lines of which an operator must keep one. Nothing else can tell which: nodes that return on
// old disks are the mirror image of a restore that has left some nodes behind.
type ForkError struct{ Lines []Line }

func (e *ForkError) Error() string {
	var each []string
	for _, l := range e.Lines {
		each = append(each, fmt.Sprintf("that of %s (placers: %s)", l.Node, strings.Join(l.Placers, ", ")))
	}
	return "the map has gone on in separate lines: " + strings.Join(each, ", and ")
}

func (*ForkError) Unwrap() error { return register.ErrForked }

// fork returns a ForkError if the copies are of several lines.
func (c copies) fork() error {
	latestFirst := func(a, b string) int { // a line is best known by one of its own placers
		return cmp.Or(c[b].Ballot.Compare(c[a].Ballot), compareTrue(slices.Contains(c[a].Members, a), slices.Contains(c[b].Members, b)))
	}
	fork := new(ForkError)
	for _, name := range slices.SortedStableFunc(slices.Values(slices.Sorted(maps.Keys(c))), latestFirst) {
		if !slices.ContainsFunc(fork.Lines, func(l Line) bool { return !register.AreForked(c[l.Node], c[name]) }) {
			fork.Lines = append(fork.Lines, Line{name, c[name].Members})
		}
	}
	if len(fork.Lines) < 2 {
		return nil
	}
	return fork
}

// copyToKeep returns that of the node which an operator has named.
func (p *Placer) copyToKeep(ctx context.Context, node string) (*register.Value, error) {
	if node == "" {
		return nil, errors.New("add --keep-map NODE, and what only the other has recorded is given up")
	}
	kept, err := p.tender.peek(ctx, node, register.Ballot{})
	switch {
	case err != nil:
		return nil, err
	case len(kept.Accepted.Data) == 0:
		return nil, fmt.Errorf("%s has no copy of the map", node)
	}
	return &kept.Accepted, nil
}

// dropDisowned empties the node's copy of the map if its layout disowns that, so that it holds up no round of the true one.
func (p *Placer) dropDisowned() error {
	known := p.Topology.Snapshot().Layout()
	if !known.Disowns(p.ownedOrigin.Load()) {
		return nil
	}
	v, _ := p.member.Accepted()
	m, err := p.coder.decode(v.Data)
	switch {
	case err != nil: // it has none
	case known.Disowns(m.Origin):
		if err := p.keepCopy(m.Origin, v); err != nil {
			return err
		}
		return p.member.Forget(v.Ballot)
	default:
		p.ownedOrigin.Store(m.Origin)
	}
	return nil
}

// keepCopy sets a map aside on a storage node. A layout is no proof that another map holds what this one has recorded.
func (p *Placer) keepCopy(origin uint64, v register.Value) (err error) {
	if p.files == nil {
		return nil
	}
	kept := &files{fs: p.cfg.FS, last: saved{Cluster: p.Topology.Snapshot().Cluster}}
	kept.dir = kept.fs.PathJoin(p.cfg.Self.DataDir, datadir.OverriddenDir, fmt.Sprintf("%s-%x", Dir, origin))
	p.cfg.Log.Warn("the node's copy of the map is of another founding, and is set aside", "folder", kept.dir)
	p.member.BetweenSaves(func() { err = kept.writeBoth(register.State{Promised: v.Ballot, Accepted: v}) })
	return err
}
