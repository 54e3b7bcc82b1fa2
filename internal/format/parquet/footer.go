package parquet

import (
	"errors"
	"io"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/format/table"
)

// usualFooterBytes holds the footer of some dozens of row groups.
const usualFooterBytes = 32 << 10

// A Footer is that of a file in which each read is a request, so that reads must be few and short.
type Footer struct {
	metadata format.FileMetaData
	size     int64
}

// ReadFooter usually reads once.
func ReadFooter(r io.ReaderAt, size int64) (_ *Footer, err error) {
	defer table.Recover(&err)
	const ending = 4 + len(Magic)
	errNone := errors.New("the Parquet footer is missing")
	if size < int64(ending) {
		return nil, errNone
	}
	tail := make([]byte, min(usualFooterBytes, size))
	if _, err := r.ReadAt(tail, size-int64(len(tail))); err != nil {
		return nil, err
	}
	length := int(le.Uint32(tail[len(tail)-ending:])) + ending
	if string(tail[len(tail)-len(Magic):]) != Magic || int64(length) > size {
		return nil, errNone
	}
	if length > len(tail) {
		tail = make([]byte, length)
		if _, err := r.ReadAt(tail, size-int64(length)); err != nil {
			return nil, err
		}
	}
	f := &Footer{size: size}
	return f, thrift.Unmarshal(new(thrift.CompactProtocol), tail[len(tail)-length:len(tail)-ending], &f.metadata)
}

// SeriesOf returns the source of a series file, and "" for any other.
func (f *Footer) SeriesOf() string {
	for _, pair := range f.metadata.KeyValueMetadata {
		if pair.Key == sourceKey {
			return pair.Value
		}
	}
	return ""
}
