package importer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"kestrelgrid.example/sluice/internal/importer/mapping"
)

// A trial reads so many of an import's tables. Once it has so many samples, it reads only a block of each.
const trialTables, trialSamples = 32, 200_000

// ErrNoTable says that an import's inputs are all exports, or pipes that cannot be read again.
var ErrNoTable = errors.New("--draft needs a table in a file or on standard input; an export needs no mapping")

// Try reads the first rows of the first tables, and returns the error that an import would stop at there.
// It takes little time however large the input is, so that a command can be tried before it is offered.
func Try(ctx context.Context, cfg Config) error {
	j, tables, err := startTrial(ctx, cfg)
	defer j.close()
	if err != nil {
		return err
	}
	for _, in := range tables {
		if err := j.spoolTable(ctx, in); err != nil {
			return err
		}
	}
	if err := j.spool.endInput(); err != nil {
		return err
	}
	_, err = j.newResolver(ignore).run(ctx)
	return err
}

// Draft proposes a mapping file for the first table, as it is read with cfg. stated is the part of cfg.Mapping that is no guess.
func Draft(ctx context.Context, cfg Config, stated mapping.Options) (mapping.Draft, error) {
	j, tables, err := startTrial(ctx, cfg)
	defer j.close()
	if err != nil {
		return mapping.Draft{}, err
	}
	source, closeTable, err := j.reopenTable(tables[0])
	if err != nil {
		return mapping.Draft{}, fmt.Errorf("%s: %w", tables[0].Name, err)
	}
	defer closeTable()
	return mapping.NewDraft(source, stated, j.Mapping)
}

// startTrial returns a job that says nothing, and its first tables. The caller must close the job.
func startTrial(ctx context.Context, cfg Config) (j *importJob, tables []*input, _ error) {
	cfg.Note = func(string) {}
	j = &importJob{Config: cfg, spool: newSpool(), isTrial: true, notes: notes{say: cfg.Note}}
	if slices.ContainsFunc(cfg.Paths, isNamedPipe) {
		return j, nil, ErrNoTable
	}
	if err := j.findInputs(ctx); err != nil {
		return j, nil, err
	}
	j.Mapping.AmongOthers = len(j.inputs) > 1
	for _, in := range j.inputs[:min(len(j.inputs), trialTables)] {
		r, err := in.open()
		if err != nil {
			return j, nil, err
		}
		if in.unread, in.isPipe = r, r.IsPipe(); r.IsTable() && !r.IsFolder() && (!r.Exported() || j.Unchecked) {
			tables = append(tables, in)
		}
	}
	if tables == nil {
		return j, nil, ErrNoTable
	}
	return j, tables, nil
}

// isNamedPipe recognises a path like /dev/fd/63, which a second opening would find empty, or wait at.
func isNamedPipe(path string) bool {
	info, err := os.Stat(path)
	return err == nil && !info.Mode().IsRegular() && !info.IsDir()
}
