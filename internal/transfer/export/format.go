package export

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/arrow"
	"kestrelgrid.example/sluice/internal/format/csv"
	"kestrelgrid.example/sluice/internal/format/native"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/transfer/encode"
)

// Formats lists the values of Job.Format.
func Formats() []string { return []string{"parquet", "arrow", "csv", "ndjson", "native", "none"} }

// Guess returns the format and the compression that a path's extensions name, if they do.
func Guess(path string) (format, compression string) {
	if compression = map[string]string{".gz": "gzip", ".zst": "zstd"}[filepath.Ext(path)]; compression != "" {
		path = strings.TrimSuffix(path, filepath.Ext(path))
	}
	if extension := strings.TrimPrefix(filepath.Ext(path), "."); slices.Contains(Formats(), extension) {
		format = extension
	}
	return format, compression
}

// A format is an output whose blocks can be encoded independently and laid end to end.
type format struct {
	header []byte
	blocks encode.Encoding
	footer func(result.Trailer) []byte

	columns table.Columns
	folder  bool
	// computed is the word of result.Computed, which each format but CSV records, since a manifest can be lost.
	computed string
}

func newFormat(job Job) (format, error) {
	name, compression := job.Format, job.Compression
	columns, err := table.NewColumns(job.LabelColumns)
	if err != nil {
		return format{}, fmt.Errorf("--label-columns: %w", err)
	}
	f := format{columns: columns, footer: func(result.Trailer) []byte { return nil }}
	f.computed = describe(job.Query).Computed()
	switch name {
	case "none":
		f.blocks = encode.Nothing()
	case "native":
		version := job.nativeVersion()
		f.header = native.Preamble(version)
		f.blocks = encode.Native(version)
		f.footer = func(t result.Trailer) []byte {
			t.Computed = f.computed
			return native.AppendFrame(nil, native.End, 0, t.Line())
		}
	case "ndjson":
		f.blocks, f.footer = encode.NDJSON(f.computed), result.Trailer.Line
	case "csv":
		f.header, f.blocks = csv.Header(columns), encode.CSV(columns)
	case "arrow":
		f.header, f.blocks = arrow.Header(columns, f.computed), encode.Arrow(columns)
		f.footer = func(t result.Trailer) []byte {
			text, _ := json.Marshal(t) // a trailer always marshals
			return arrow.Footer(columns, text)
		}
	case "parquet":
		f.folder, f.blocks = true, encode.Parquet(columns, job.PlainValues, job.Layout)
	default:
		return f, fmt.Errorf("--format is %q, and not one of %s", name, strings.Join(Formats(), ", "))
	}

	switch {
	case len(job.LabelColumns) > 0 && name != "parquet" && name != "arrow" && name != "csv":
		return f, errors.New("--label-columns goes with parquet, arrow and csv")
	case job.PlainValues && name != "parquet":
		return f, errors.New("--plain-values goes with parquet")
	case job.Layout.GroupRows != 0 && name != "parquet":
		return f, errors.New("--row-group-rows goes with parquet")
	case job.Layout.Check() != nil:
		return f, job.Layout.Check()
	case job.NativeVersion != 0 && name != "native":
		return f, errors.New("--native-version goes with native")
	case job.NativeVersion < 0 || job.NativeVersion > native.Version:
		return f, fmt.Errorf("--native-version is %d, and not 1 or 2", job.NativeVersion)
	case compression == "":
	case compression != "gzip" && compression != "zstd":
		return f, fmt.Errorf("--compression is %q, and not gzip, zstd or none", compression)
	case name != "ndjson" && name != "csv":
		return f, fmt.Errorf("%s compression goes with ndjson and csv, and not with %s", compression, name)
	default:
		f = f.compressed(compression)
	}
	return f, nil
}

// nativeVersion is zero for other formats.
func (j Job) nativeVersion() int {
	if j.Format != "native" {
		return 0
	}
	return cmp.Or(j.NativeVersion, native.Version)
}

func (f format) compressed(compression string) format {
	footer := f.footer
	f.header, f.blocks = encode.NewCompressor(compression)(f.header), f.blocks.Compressed(compression)
	f.footer = func(t result.Trailer) []byte { return encode.NewCompressor(compression)(footer(t)) }
	return f
}
