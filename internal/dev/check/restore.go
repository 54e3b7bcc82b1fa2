package check

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"kestrelgrid.example/sluice/internal/dev/check/lab"
	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// backUp makes a further backup of the cluster, and exports the edited series and any others.
// The earlier ones hold much that has been deleted or replaced since.
func (c *checker) backUp(ctx context.Context, r *rand.Rand, others ...wire.Selector) error {
	// A random name, so that the order of names is not that of times.
	flags := []string{"--all-time", "--out", filepath.Join(c.cfg.Dir, "backups", fmt.Sprintf("%016x.native", r.Uint64()))}
	for _, e := range c.editors {
		others = append(others, e.query().Match...)
	}
	for _, selector := range others {
		flags = append(flags, "--match="+selector.String())
	}
	return errors.Join(
		c.persist(ctx, "an export of all time", func(ctx context.Context) outcome { return c.runExport(ctx, r, flags, discard) }),
		c.persist(ctx, "a backup", func(ctx context.Context) outcome { return c.operate(ctx, r, "backup", "--to", c.backupFolder()) }))
}

func (c *checker) backupFolder() string {
	return filepath.Join(c.cfg.Dir, "backup")
}

// checkRestore restores the last backup, and then all the exports.
func (c *checker) checkRestore(ctx context.Context) error {
	backups, err := filepath.Glob(filepath.Join(c.cfg.Dir, "backups", "*.native"))
	if err != nil {
		return err
	}
	flags, err := c.restoreFlags(backups)
	if err != nil {
		return err
	}
	c.tally.Count("backups restored", len(backups))
	return errors.Join(
		c.restoreInto(ctx, "restored", "restore", "--from", c.backupFolder()),
		c.restoreInto(ctx, "imported", slices.Concat([]string{"import"}, flags, backups)...))
}

// restoreInto runs a command on a new cluster of another shape, which must then agree with the record.
func (c *checker) restoreInto(ctx context.Context, folder string, command ...string) (err error) {
	cfg := c.labConfig(folder)
	cfg.Shards++
	if c.lab, err = lab.Start(ctx, cfg); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.lab.Close()) }()
	r, before := rand.New(rand.NewPCG(c.cfg.Seed, 1)), Report{Tally: c.tally}.Violations()
	c.roots = c.lab.Servers("root")
	if err = c.operate(ctx, r, command...).err; err == nil {
		whole := c.persist(ctx, "reading what was restored", func(ctx context.Context) outcome {
			return c.export(ctx, "restored", c.roots[0], c.written(), 0)
		})
		err = errors.Join(whole, c.readEdited(ctx, r))
	}
	c.tally.Require(record.Restored, err == nil && Report{Tally: c.tally}.Violations() == before, "the %s cluster differs: %v", folder, err)
	return nil
}

// restoreFlags answers the one question that the manual allows here. A shard that has often restarted whole
// cannot rule out a rollback, but the checker has read everything after each round. Otherwise a question is a violation.
func (c *checker) restoreFlags(backups []string) ([]string, error) {
	var histories []wire.History
	for _, backup := range backups {
		var manifest struct{ History wire.History }
		text, err := os.ReadFile(backup + ".manifest.json")
		if err == nil {
			err = json.Unmarshal(text, &manifest)
		}
		if err != nil {
			return nil, err
		}
		histories = append(histories, manifest.History)
	}
	for _, history := range histories {
		if slices.ContainsFunc(histories, history.HasForgottenSince) {
			c.tally.Count("restores with --lost skip, after many restarts", 1)
			return []string{"--lost", "skip"}, nil
		}
	}
	return nil, nil
}
