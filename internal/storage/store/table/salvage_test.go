package table

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

type rowList []Row

func (l *rowList) add(row Row) error {
	*l = append(*l, Row{Key: bytes.Clone(row.Key), Number: row.Number})
	return nil
}

// rebuild salvages a file with no help but its own.
func rebuild(f *File, hasher series.Hasher, memory int) (rows rowList, _ error) {
	err := f.Salvage(rows.add, func(gap Gap) error { return f.Rebuild(gap, hasher, memory, rows.add) })
	return rows, err
}

func sameRows(a, b []Row) bool {
	return slices.EqualFunc(a, b, func(a, b Row) bool { return a.Number == b.Number && bytes.Equal(a.Key, b.Key) })
}

func TestLostKeysAreRebuiltFromThePostings(t *testing.T) {
	t.Parallel()
	rows, _ := testRows(5000)
	for _, groupBytes := range []int64{1 << 16, 1 << 30} {
		for _, memory := range []int{1 << 20, 1 << 30} {
			t.Run(fmt.Sprint(groupBytes, memory), func(t *testing.T) {
				f := writeFile(t, rows, groupBytes)
				f.Keys.Offset++ // so the root's checksum is wrong
				if got, err := rebuild(f, hasher, memory); err != nil || !sameRows(got, rows) {
					t.Errorf("got %d of %d series, or others: %v", len(got), len(rows), err)
				}
			})
		}
	}
}

func TestARebuildGoesOnFromWhereAPeerStopped(t *testing.T) {
	t.Parallel()
	rows, _ := testRows(1000)
	f, got := writeFile(t, rows, 1<<16), rowList(nil)
	gap := Gap{After: rows[99].Key, first: 2 * blockSeries, end: 5 * blockSeries}
	must(0, f.Rebuild(gap, hasher, 1<<20, got.add))
	if !sameRows(got, rows[100:5*blockSeries]) {
		t.Errorf("got %d series", len(got))
	}
}

func TestARebuiltKeyMustHaveItsID(t *testing.T) {
	t.Parallel()
	rows, _ := testRows(100)
	f := writeFile(t, rows, 1<<16)
	f.Keys.Offset++
	if got, err := rebuild(f, series.NewHasher("other"), 1<<20); len(got) > 0 || !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("got %d series, and %v", len(got), err)
	}
}
