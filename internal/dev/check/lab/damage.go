package lab

import (
	"bytes"
	"context"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/record"
)

// A flip is a bit that was changed in a file.
type flip struct {
	path    string
	damaged []byte // the file's content afterwards
}

// isData tells the files that the scrub reads from logs, manifests and locks.
func isData(path string) bool {
	return filepath.Ext(path) == ".samples" || filepath.Ext(path) == ".table"
}

// flipBits flips one bit in each of the node's files that wanted picks.
func (n *node) flipBits(r *rand.Rand, wanted func(path string) bool) (flips []flip, _ error) {
	err := filepath.WalkDir(n.DataDir, func(path string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() || !wanted(path) {
			return err
		}
		flipped, err := flipBit(r, path, 0, 1)
		flips = append(flips, flipped...)
		return err
	})
	return flips, err
}

// flipBit flips a bit in one of a file's equal parts, unless the file is empty.
func flipBit(r *rand.Rand, path string, part, parts int) ([]flip, error) {
	content, err := os.ReadFile(path)
	if err != nil || len(content) == 0 {
		return nil, err
	}
	size := len(content) / parts
	content[part*size+r.IntN(size)] ^= 1 << r.IntN(8)
	return []flip{{path, content}}, os.WriteFile(path, content, 0o644)
}

// damage flips a bit in about half of one node's files, of any kind.
func (s strike) damage(ctx context.Context) error {
	return s.damageFiles(ctx, func(n *node) ([]flip, error) {
		return n.flipBits(s.rand, func(string) bool { return s.rand.IntN(2) == 0 })
	})
}

// damageData flips a bit in every file of samples or series. It may have two victims, since the third can mend both.
func (s strike) damageData(ctx context.Context) error {
	return s.damageFiles(ctx, func(n *node) ([]flip, error) { return n.flipBits(s.rand, isData) })
}

// damageAll flips a bit in the large segments of all three replicas, each in its own third of them. The manual assumes
// that no sample is damaged on all three, and one bit of a small segment can take all its samples.
func (s strike) damageAll(ctx context.Context) error {
	const large = 256 << 10
	return s.damageFiles(ctx, func(n *node) (flips []flip, _ error) {
		err := filepath.Walk(n.DataDir, func(path string, file fs.FileInfo, err error) error {
			if err != nil || filepath.Ext(path) != ".samples" || file.Size() < large {
				return err
			}
			flipped, err := flipBit(s.rand, path, slices.Index(s.victims, n), len(s.victims))
			flips = append(flips, flipped...)
			return err
		})
		n.cfg.Tally.Count("segments damaged on all three replicas at once", len(flips))
		return flips, err
	})
}

// replaceInTurn replaces each disk as soon as all replicas are ready. The first refill may copy from the last
// victim, whose data has just been damaged. If it is ready too soon, the next wipe takes the only good copy.
func (s strike) replaceInTurn(ctx context.Context) error {
	defer s.watchReadiness(ctx)()
	damaged := s.victims[len(s.victims)-1]
	for i, n := range s.victims {
		err := strike{victims: []*node{n}}.restart(ctx, syscall.SIGKILL, func(*node) error {
			if err := os.RemoveAll(n.DataDir); err != nil || i > 0 {
				return err
			}
			return damaged.whileFrozen(ctx, func() error {
				_, err := damaged.flipBits(s.rand, isData)
				return err
			})
		})
		if err != nil {
			return err
		}
		if err := s.lab.awaitReady(ctx, s.victims...); err != nil {
			return err
		}
	}
	return nil
}

// damageFiles starts the victims on damaged files, and waits until they have scrubbed and mended them. The
// disks then stay in use, so the shard's next faults show whether the mended data is whole.
func (s strike) damageFiles(ctx context.Context, harm func(*node) ([]flip, error)) error {
	defer s.watchReadiness(ctx)()
	signal := s.anySignal()
	if err := each(s.victims, func(n *node) error { return n.stop(signal) }); err != nil {
		return err
	}
	flips := map[*node][]flip{}
	for _, n := range s.victims {
		var err error
		if flips[n], err = harm(n); err != nil {
			return err
		}
	}
	if err := each(s.victims, (*node).start); err != nil {
		return err
	}
	if err := s.lab.awaitReady(ctx, s.victims...); err != nil {
		return err
	}
	return each(s.victims, func(n *node) error { return n.awaitMended(ctx, flips[n]) })
}

// awaitMended requires that the node reports a finished scrub and no damage, and that its damaged data is then gone.
func (n *node) awaitMended(ctx context.Context, flips []flip) error {
	err := n.await(ctx, "/metrics", func(text string) bool {
		checked := metric(text, "sluice_replica_checked_timestamp_seconds") > 0
		return checked && metric(text, "sluice_replica_damaged_files") == 0
	})
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err != nil {
		n.cfg.Tally.Broken(record.Mended, "%v", err)
		return err
	}
	for _, f := range flips {
		if !isData(f.path) {
			continue
		}
		// A file is removed only once its last reader has finished.
		for began := time.Now(); f.remains() && time.Since(began) < n.cfg.Patience && ctx.Err() == nil; {
			Sleep(ctx, 50*time.Millisecond)
		}
		n.cfg.Tally.Require(record.Mended, !f.remains(), "%s reports no damage, but still has %s", n.Name, f.path)
	}
	return nil
}

func (f flip) remains() bool {
	content, _ := os.ReadFile(f.path) // a file that is gone has none
	return bytes.Equal(content, f.damaged)
}
