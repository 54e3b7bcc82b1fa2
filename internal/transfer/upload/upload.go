// Package upload writes files into a cluster.
package upload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"kestrelgrid.example/sluice/internal/format/csv"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// Stdin is the path that stands for Config.Stdin.
const Stdin = "-"

// Config describes an import.
type Config struct {
	Cluster *fetch.Client
	Paths   []string
	Stdin   io.Reader
	Dialect csv.Dialect
	// Labels are set on every series. An empty value drops its label.
	Labels map[string]string
	// Requests is how many may be under way at once.
	Requests int
	// Unchecked imports an export without comparing it with its trailer.
	Unchecked bool
	// AllowPartial accepts an export that lacks some shards.
	AllowPartial bool
	// Note is told what a person should know about how a file is read.
	Note func(string)
	// Progress is told of each number of samples saved, from any goroutine.
	Progress func(samples int64)
}

// A Report says what an import did, whether or not it failed.
type Report struct {
	// Saved counts the samples that the cluster confirmed.
	Saved int64
	// Unconfirmed counts those that got no answer, which may or may not be saved.
	Unconfirmed int64
	// Partial says that some export lacks shards.
	Partial bool
}

// An input is a file and what is known of it.
type input struct {
	path    string
	dialect csv.Dialect
	checked bool
}

// Run imports the files. A saved value can't be changed, so every file is read to
// its end and found sound before any is sent. Only a pipe is checked as it goes.
func Run(ctx context.Context, cfg Config) (report Report, err error) {
	inputs := make([]input, len(cfg.Paths))
	for i, path := range cfg.Paths {
		if inputs[i], err = cfg.check(ctx, path, &report); err != nil {
			return report, err
		}
	}
	out := newSender(ctx, cfg)
	for _, in := range inputs {
		if err = cfg.send(ctx, in, out, &report); err != nil {
			break
		}
	}
	// Rows before a bad one are sent too, so that the count says where to go on.
	if sendErr := out.finish(&report); err == nil || errors.Is(err, errStopped) {
		err = sendErr
	}
	return report, err
}

func (c Config) check(ctx context.Context, path string, report *Report) (input, error) {
	in := input{path: path, dialect: c.Dialect}
	if path == Stdin {
		return in, nil
	}
	if info, err := os.Stat(path); err != nil || !info.IsDir() && !info.Mode().IsRegular() {
		return in, err
	}
	r, err := c.open(in)
	if err != nil {
		return in, err
	}
	defer r.Close()
	in.checked = true
	switch rows := r.CSV(); {
	case r.Exported() && !c.Unchecked:
		verified, err := files.VerifyAll(ctx, []string{path})
		if err != nil {
			return in, fmt.Errorf("%w (if it was changed on purpose, import it with --unchecked)", err)
		}
		return in, c.checkWhole(verified[0], report)
	case rows != nil:
		if in.dialect, err = rows.Survey(ctx); err != nil {
			return in, fmt.Errorf("%s: %w", path, err)
		}
		c.notes(r)
		return in, nil
	default:
		return in, r.Visit(ctx, func(series.Key, chunk.Samples) error { return nil })
	}
}

func (c Config) send(ctx context.Context, in input, out *sender, report *Report) error {
	r, err := c.open(in)
	if err != nil {
		return err
	}
	defer r.Close()
	if !in.checked {
		defer c.notes(r)
	}
	labels := relabeler{labels: c.Labels}
	visit := func(key series.Key, samples chunk.Samples) error {
		key, err := labels.apply(key)
		if err != nil {
			return err
		}
		return out.add(key, samples)
	}
	if !r.Exported() || c.Unchecked {
		return r.Visit(ctx, visit)
	}
	verified, err := r.Verify(ctx, visit)
	if err != nil {
		return err
	}
	return c.checkWhole(verified, report)
}

func (c Config) open(in input) (*files.Reader, error) {
	if in.path == Stdin {
		return files.NewReader("standard input", c.Stdin, in.dialect)
	}
	return files.Open(in.path, in.dialect)
}

func (c Config) checkWhole(v files.Verified, report *Report) error {
	if v.Trailer.Partial() && !c.AllowPartial {
		return fmt.Errorf("%s is a partial export, with %d shards missing; --allow-partial accepts that", v.Name, len(v.Trailer.Missing))
	}
	report.Partial = report.Partial || v.Trailer.Partial()
	return nil
}

func (c Config) notes(r *files.Reader) {
	if rows := r.CSV(); rows != nil {
		for _, note := range rows.Notes() {
			c.Note(r.Name + ": " + note)
		}
	}
}
