package files

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/format/arrow"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A Verified export holds exactly what its trailer says, in order.
type Verified struct {
	Name    string
	Trailer result.Trailer
	// Manifest is nil if there is none.
	Manifest *Manifest
	// Unchecked is empty, or tells the user what the manifest no longer covers.
	Unchecked string
	times     timeRange
}

// VerifyAll verifies the exports that Find finds at paths.
func VerifyAll(ctx context.Context, paths []string) ([]Verified, error) {
	found, err := Find(ctx, paths)
	if err != nil {
		return nil, err
	}
	return found.Verify(ctx)
}

// Verify verifies the inputs on all cores. A row group of Parquet is
// read by one core, and so is a whole file of any other format.
func (f Found) Verify(ctx context.Context) ([]Verified, error) {
	buffers := newBuffers()
	verified, errs := make([]Verified, len(f.Inputs)), make([]error, len(f.Inputs))
	var exports errgroup.Group // without a context, so that every bad export is named
	exports.SetLimit(runtime.GOMAXPROCS(0))
	for i, in := range f.Inputs {
		exports.Go(func() error {
			var r *Reader
			r, errs[i] = in.Open()
			if errs[i] == nil {
				defer r.Close()
				verified[i], errs[i] = r.verify(func(c *content) error { return r.sumUp(ctx, buffers, c) })
			}
			return nil
		})
	}
	_ = exports.Wait() // the errors are in errs
	return verified, errors.Join(errs...)
}

// Verify reads r to its end, and shows each run to visit, if that is not nil.
// Runs are in order when they are shown, but are known to be right only at the end.
func (r *Reader) Verify(ctx context.Context, visit Visitor) (Verified, error) {
	return r.verify(func(c *content) error { return r.readInOrder(ctx, c, visit) })
}

// Visit is Verify without any check.
func (r *Reader) Visit(ctx context.Context, visit Visitor) error {
	if err := each(ctx, r, visit); err != nil {
		return fmt.Errorf("%s: %w", r.Name, err)
	}
	return nil
}

func (r *Reader) verify(sumUp func(*content) error) (v Verified, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s: %w", r.Name, err)
		}
	}()
	var found content
	if err := r.checkFiles(); err != nil {
		return v, err
	}
	if err := sumUp(&found); err != nil {
		return v, err
	}
	v.Name, v.times = r.Name, found.times
	if v.Trailer, err = r.trailer(); err != nil {
		return v, err
	}
	if got, want := found.Tally.Totals(), v.Trailer.Totals; got != want {
		return v, fmt.Errorf("it holds %d series and %d samples with the checksum %016x, "+
			"but its trailer says %d, %d and %016x",
			got.Series, got.Samples, got.Checksum, want.Series, want.Samples, want.Checksum)
	}
	if r.Manifest == nil {
		return v, nil
	}
	v.Manifest = r.Manifest
	if err := r.Manifest.Query.check(&found); err != nil || found.filesChecked {
		return v, err
	}
	if r.IsParquet() {
		return v, r.checkParts()
	}
	v.Unchecked, err = r.checkBytes()
	return v, err
}

// checkParts finds damage where the trailer's checksum doesn't reach, as in Parquet's statistics.
func (r *Reader) checkParts() error {
	var checks errgroup.Group
	checks.SetLimit(runtime.GOMAXPROCS(0))
	for _, file := range r.Manifest.Files {
		if file.CRC32C != 0 {
			checks.Go(func() error { return file.CheckContent(r.at.fsys, r.dir) })
		}
	}
	return checks.Wait()
}

// checkFiles finds what is wrong without reading a sample.
func (r *Reader) checkFiles() error {
	parts, isParquet := r.runs.(*parts)
	_, isArrow := r.runs.(*arrow.Reader)
	switch {
	case r.Manifest == nil && (isArrow || !isParquet && !r.IsCSV()):
		return nil // the trailer is inside
	case r.Manifest == nil && r.isFolder:
		return fmt.Errorf("there is no %s: the export was not finished, or the folder is not an export", FolderManifest)
	case r.Manifest == nil && isParquet:
		return errors.New("one Parquet file has no trailer; name the folder of its export")
	case r.Manifest == nil:
		return fmt.Errorf("a CSV file's trailer lies beside it, and there is no %s",
			filepath.Base(r.Name)+ManifestSuffix)
	case !isParquet:
		return nil // checkBytes comes once it is read
	}
	return r.checkListed(parts.places)
}

// check reports samples that q did not ask for.
func (q *Query) check(c *content) error {
	switch {
	case c.first.IsZero():
	case c.times.min < q.Start || c.times.max > q.End:
		return fmt.Errorf("its samples run from %s to %s, outside the manifest's range of time",
			result.FormatTime(c.times.min), result.FormatTime(c.times.max))
	case series.After(q.After, q.AfterTime).Covers(c.first):
		return fmt.Errorf("%v lies before the manifest's range of keys", c.first.Key)
	case len(q.Through) > 0 && bytes.Compare(c.Position.Key, q.Through) > 0:
		return fmt.Errorf("%v lies after the manifest's range of keys", c.Position.Key)
	}
	return nil
}

func (r *Reader) readInOrder(ctx context.Context, whole *content, visit Visitor) error {
	var all span
	if err := all.read(ctx, r, visit); err != nil {
		return err
	}
	return whole.append(&all)
}

// sumUp is readInOrder, but on all cores where the format allows.
func (r *Reader) sumUp(ctx context.Context, buffers buffers, whole *content) error {
	parts, isParquet := r.runs.(*parts)
	if !isParquet {
		return r.readInOrder(ctx, whole, nil)
	}
	whole.filesChecked = true
	return sumUpParts(ctx, buffers, parts.places, r.Manifest.Files, whole)
}
