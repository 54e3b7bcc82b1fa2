package encode

import (
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/format/table"
)

// A ParquetUpload sends one Parquet file to a store, from a client or from a server.
type ParquetUpload struct {
	File  *parquet.Writer
	parts *s3.Writer
}

// NewParquetUpload begins a file, which goes to parts.
func NewParquetUpload(parts *s3.Writer, columns table.Columns, layout table.Layout) *ParquetUpload {
	return &ParquetUpload{parquet.NewWriter(parts, columns, layout), parts}
}

// Finish waits until all parts are stored. The file that it returns has no name.
func (u *ParquetUpload) Finish() (table.File, []s3.Part, error) {
	if err := u.File.Finish(); err != nil {
		return table.File{}, nil, err
	}
	parts, err := u.parts.Finish()
	return table.File{Bytes: u.File.Size(), Rows: u.File.Rows(), CRC32C: u.parts.CRC32C()}, parts, err
}

// Discard frees the buffers of an upload, whether it is finished or not.
func (u *ParquetUpload) Discard() { u.parts.Discard() }
