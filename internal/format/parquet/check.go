package parquet

import (
	"errors"
	"io"

	"github.com/parquet-go/parquet-go"

	"kestrelgrid.example/sluice/internal/format/table"
)

// CheckPages compares each page of a file with its CRC.
func CheckPages(r io.ReaderAt, size int64) (err error) {
	defer table.Recover(&err)
	if _, err := ReadFooter(r, size); err != nil { // the library would allocate whatever length that claims
		return err
	}
	file, err := parquet.OpenFile(r, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(readBytes))
	if err != nil {
		return err
	}
	for _, group := range file.RowGroups() {
		for _, column := range group.ColumnChunks() {
			if err := readAll(column.Pages()); err != nil {
				return err
			}
		}
	}
	return nil
}

func readAll(pages parquet.Pages) error {
	defer pages.Close()
	for {
		page, err := pages.ReadPage()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		parquet.Release(page)
	}
}
