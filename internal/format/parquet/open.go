package parquet

import (
	"bytes"
	"errors"
	"io"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/format/table"
)

func openFooter(r io.ReaderAt, size int64) (*parquet.File, error) {
	// The library allocates whatever length the file claims for its footer.
	var tail [4 + len(Magic)]byte
	if n, err := r.ReadAt(tail[:], max(size-int64(len(tail)), 0)); n < len(tail) && !errors.Is(err, io.EOF) {
		return nil, err
	}
	footerAt := size - int64(len(tail)) - int64(le.Uint32(tail[:]))
	if string(tail[4:]) != Magic || footerAt < 0 {
		return nil, errors.New("the Parquet footer is missing: the file was cut short")
	}
	file, err := parquet.OpenFile(r, size,
		parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(64<<10))
	if err != nil {
		return nil, err
	}
	if err := checkNotJoined(r, footerAt-describedBytes(file.Metadata())); err != nil {
		return nil, err
	}
	version, _ := file.Lookup(table.VersionKey)
	return file, table.CheckVersion(version)
}

// describedBytes returns where the last thing ends that the footer gives a place and a length for.
func describedBytes(footer *format.FileMetaData) int64 {
	end := int64(len(Magic))
	for _, group := range footer.RowGroups {
		for i := range group.Columns {
			c := &group.Columns[i]
			end = max(end, columnStart(&c.MetaData)+c.MetaData.TotalCompressedSize,
				c.ColumnIndexOffset+int64(c.ColumnIndexLength), c.OffsetIndexOffset+int64(c.OffsetIndexLength),
				c.MetaData.BloomFilterOffset+int64(c.MetaData.BloomFilterLength))
		}
	}
	return end
}

// checkNotJoined refuses files that were joined end to end. Only the last one's footer is found, and its offsets
// point into the first, so the bytes that it leaves undescribed are as many as precede the last file.
// A sound file may have some too, such as a Bloom filter of no stated length, so it takes the seam to be sure.
func checkNotJoined(r io.ReaderAt, undescribed int64) error {
	const seam, mostSlack = Magic + Magic, 16 << 20
	if undescribed < int64(len(seam)) {
		return nil
	}
	from := max(undescribed-mostSlack, 0)
	near := make([]byte, undescribed+int64(len(Magic))-from)
	if _, err := r.ReadAt(near, from); err != nil {
		return err
	}
	if bytes.Contains(near, []byte(seam)) {
		return errors.New("several Parquet files were joined into this one; name each by itself")
	}
	return nil
}
