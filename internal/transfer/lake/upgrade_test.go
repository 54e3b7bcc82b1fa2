package lake

import (
	"bytes"
	"path"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/format/iceberg"
)

// unmark leaves a night as release cbf88cf3 does if its refresh keeps the files.
func (w *world) unmark(date string) {
	at := memoryFolder{&w.store, "/table", func() error { return nil }}
	v, err := newCatalog(at, nil).current(w.t.Context())
	if err != nil {
		w.t.Fatal(err)
	}
	night := v.nights[date]
	unmarked := strings.Replace(night.Path, nightColumnMark, "", 1)
	w.files[unmarked], night.Path = w.files[night.Path], unmarked
	if w.files[v.Current().ManifestList], err = iceberg.EncodeList(v.Current(), []iceberg.Listed{night}); err != nil {
		w.t.Fatal(err)
	}
}

func TestAnOldNightIsMendedFromItsOwnFilesAndOnlyOnce(t *testing.T) {
	const date = "2027-01-03"
	w := newWorld(t)
	w.refresh(date, 0)
	w.mustRun(date, nil)
	w.unmark(date)
	w.files["/"+date+"/part-1"] = numberedFile(7) // as if it were damaged
	w.mustRun(date, nil)
	for name := range w.check() {
		if footers := bytes.Count(w.files[name], []byte("PAR1")) - 1; path.Ext(name) == ".parquet" && footers != 2 {
			t.Errorf("%s has %d footers", name, footers)
		}
	}
}
