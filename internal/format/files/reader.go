package files

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/arrow"
	"kestrelgrid.example/sluice/internal/format/csv"
	"kestrelgrid.example/sluice/internal/format/native"
	"kestrelgrid.example/sluice/internal/format/ndjson"
	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

const (
	gzipMagic     = "\x1f\x8b"
	zstdMagic     = "\x28\xb5\x2f\xfd"
	byteOrderMark = "\ufeff"

	sniffBytes    = 64
	maxZstdWindow = 128 << 20
)

// runs is what each format's reader does. Next returns the next samples of one
// series, which are valid until the next call, and io.EOF at the end.
type runs interface {
	Next() (series.Key, chunk.Samples, error)
}

// A Reader reads an export in any format as one stream of samples, or any table by its columns.
// The content decides the format, and not the name.
type Reader struct {
	runs
	// Name is the path, for messages.
	Name string
	// Manifest is nil if there is none.
	Manifest *Manifest

	// exported says that the input began as an export, so that it is not whole without a trailer.
	exported bool
	isFolder bool
	isPipe   bool
	at       fileOrFolder
	dir      string // in which the manifest lies
	// manifestPath was found by way of manifestOf, which is at, or where that leads.
	manifestPath, manifestOf string
	// tableComputed is what the footer of a Parquet file says, once Table has read it.
	tableComputed string

	written *summingReader // nil unless this is a single file in the form that its manifest describes
	closers []io.Closer
}

// Open opens a file or a folder of Parquet files, and its manifest. path is local, or s3://BUCKET/KEY.
// The Reader's requests to a bucket end with ctx.
func Open(ctx context.Context, path string) (*Reader, error) {
	in, err := newBuckets(s3.Link{}).locate(ctx, path)
	if err != nil {
		return nil, err
	}
	return in.Open()
}

// Open opens the input and its manifest.
func (in Input) Open() (*Reader, error) {
	file, info, err := in.at.open()
	if err != nil {
		return nil, err
	}
	r := &Reader{Name: in.Name, at: in.at, closers: []io.Closer{file}}
	if err := r.open(file, info); err != nil {
		r.Close()
		return nil, fmt.Errorf("%s: %w", in.Name, err)
	}
	return r, nil
}

// NewReader reads a stream, in any format but Parquet.
func NewReader(name string, stream io.Reader) (*Reader, error) {
	r := &Reader{Name: name, isPipe: true}
	if err := r.openStream(stream); err != nil {
		r.Close()
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return r, nil
}

// Close closes what Open opened.
func (r *Reader) Close() {
	for _, closer := range r.closers {
		closer.Close()
	}
}

func (r *Reader) open(file openFile, info fs.FileInfo) (err error) {
	r.isFolder, r.isPipe = info.IsDir(), !info.IsDir() && !info.Mode().IsRegular()
	if err := r.findManifest(); err != nil {
		return err
	}
	if r.isFolder {
		parts, err := partsIn(r.at)
		r.exported = true
		r.openParquet(parts)
		return err
	}
	var head [len(arrow.FileMagic)]byte
	n, err := file.ReadAt(head[:], 0)
	if err != nil && !errors.Is(err, io.EOF) && !r.isPipe { // a pipe gives nothing, and is read as a stream
		return err
	}
	switch start := string(head[:n]); {
	case strings.HasPrefix(start, parquet.Magic):
		r.openParquet([]fileOrFolder{r.at})
		return nil
	case start == arrow.FileMagic:
		stream, err := arrow.FileAsStream(file, info.Size())
		if err != nil {
			return err
		}
		err = r.openStream(stream)
		r.written = nil // no export is in that form
		return err
	}
	return r.openStream(file)
}

// findManifest looks first where an export writes it, which is beside a link's target.
func (r *Reader) findManifest() (err error) {
	paths := []string{r.at.path}
	if r.at.isLocal() && !r.isFolder && !r.isPipe {
		if target, err := filepath.EvalSymlinks(r.at.path); err == nil { // /dev/stdin may lead to a deleted file
			paths = slices.Compact([]string{target, r.at.path})
		}
	}
	for _, r.manifestOf = range paths {
		r.manifestPath = ManifestOf(r.manifestOf, r.isFolder)
		r.dir = filepath.Dir(r.manifestPath)
		if r.Manifest, err = loadManifest(r.at.fsys, r.manifestPath); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if r.isFolder || r.isPipe {
		return nil
	}
	for _, r.manifestOf = range paths {
		if r.Manifest, r.manifestPath, err = (fileOrFolder{r.at.fsys, r.manifestOf}).formerManifest(); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (r *Reader) openParquet(places []fileOrFolder) {
	parts := &parts{places: places}
	r.runs, r.closers = parts, append(r.closers, parts)
}

func (r *Reader) openStream(stream io.Reader) error {
	in, head, err := peek(stream)
	if err != nil {
		return err
	}
	var content io.Reader = in
	if compression := compressionOf(head); compression != "" {
		plain, err := decompress(r.sumIfWritten(in, compression), compression)
		if err != nil {
			return err
		}
		content, r.closers = plain, append(r.closers, plain)
	}
	if in, head, err = peek(r.sumIfWritten(content, "")); err != nil {
		return err
	}
	skip := func(prefix string) io.Reader {
		if strings.HasPrefix(head, prefix) {
			_, _ = in.Discard(len(prefix)) // it has been peeked at
		}
		return in
	}
	switch {
	case strings.HasPrefix(head, parquet.Magic):
		return errors.New("a Parquet file can't be read from a pipe, or compressed as a whole")
	case strings.HasPrefix(head, native.Magic):
		r.runs, r.exported = native.NewReader(in), true
	case regexp.MustCompile(`^\x{feff}?\s*\{\s*"`).MatchString(head):
		r.runs, r.exported = ndjson.NewReader(skip(byteOrderMark)), true
	case strings.HasPrefix(head, arrow.Magic) || strings.HasPrefix(head, arrow.FileMagic):
		batches, err := arrow.NewReader(skip(arrow.FileMagic))
		if err != nil {
			return err
		}
		r.runs, r.exported = batches, batches.Exported()
	default:
		r.runs, r.exported = csv.NewExportReader(in), csv.BeginsExport(head)
	}
	return nil
}

func peek(stream io.Reader) (*bufio.Reader, string, error) {
	in := bufio.NewReaderSize(stream, 256<<10)
	head, err := in.Peek(sniffBytes)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return in, string(head), err
}

// compressionOf returns the name that a manifest would give the compression of a stream that begins with head.
func compressionOf(head string) string {
	switch {
	case strings.HasPrefix(head, gzipMagic):
		return "gzip"
	case strings.HasPrefix(head, zstdMagic):
		return "zstd"
	}
	return ""
}

func decompress(stream io.Reader, compression string) (io.ReadCloser, error) {
	if compression == "gzip" {
		return gzip.NewReader(stream)
	}
	decoder, err := zstd.NewReader(stream, zstd.WithDecoderMaxWindow(maxZstdWindow))
	if err != nil {
		return nil, err
	}
	return decoder.IOReadCloser(), nil
}

// Exported reports whether the input claims to be an export, which can be verified.
func (r *Reader) Exported() bool { return r.exported || r.Manifest != nil }

// IsPipe reports whether the input can be read only once.
func (r *Reader) IsPipe() bool { return r.isPipe }

// IsFolder reports whether the input is the folder of an export.
func (r *Reader) IsFolder() bool { return r.isFolder }

// IsLonePart reports whether the input is one Parquet file of an export, which cannot be verified by itself.
func (r *Reader) IsLonePart() (bool, error) {
	if !r.IsParquet() || r.Exported() {
		return false, nil
	}
	return isExportedParquet(r.at)
}

// IsCSV reports whether the input is in none of the other formats.
func (r *Reader) IsCSV() bool {
	_, ok := r.runs.(*csv.ExportReader)
	return ok
}

// IsParquet reports whether the input is a Parquet file or a folder.
func (r *Reader) IsParquet() bool {
	_, ok := r.runs.(*parts)
	return ok
}

// trailer returns what the input says that it holds, once Next has returned io.EOF.
func (r *Reader) trailer() (trailer result.Trailer, err error) {
	switch runs := r.runs.(type) {
	case interface{ Trailer() result.Trailer }:
		trailer = runs.Trailer()
	case *arrow.Reader:
		if runs.Trailer() == "" {
			return trailer, errors.New("the stream has no trailer: it was cut short, or written by another program")
		}
		if err := trailer.UnmarshalJSON([]byte(runs.Trailer())); err != nil {
			return trailer, fmt.Errorf("reading the trailer: %w", err)
		}
	default:
		return r.Manifest.Trailer, nil // checkFiles has made sure that there is one
	}
	trailer.Computed = "" // so that a result has the same trailer in every format
	if r.Manifest != nil && !bytes.Equal(trailer.Line(), r.Manifest.Trailer.Line()) {
		return trailer, fmt.Errorf("its trailer is not the one in %s, which may belong to another export", r.manifestPath)
	}
	return trailer, nil
}
