package floor

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

func TestAServerGoesOnWithoutAFileThatItCannotUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, entry := slog.New(slog.DiscardHandler), stream.Entry{Term: 2000, Index: 9}
		path := filepath.Join(t.TempDir(), "state", "floors")
		expect := func(when, cluster string, want stream.Entry) {
			t.Helper()
			if got := openFile(path, cluster, log).clone().Of(0); got != want {
				t.Errorf("%s, the floor is %v, want %v", when, got, want)
			}
		}

		f := openFile(path, "grid", log)
		f.update(func(kept *stream.Floors) { kept.Raise(series.Residue{Modulus: 1}, entry) })
		expect("without a folder", "grid", stream.Entry{})
		if err := os.Mkdir(filepath.Dir(path), 0o777); err != nil {
			t.Fatal(err)
		}
		f.update(func(*stream.Floors) {})
		expect("once the folder is there", "grid", entry)
		expect("in another cluster", "other", stream.Entry{})
		if err := os.Truncate(path, 50); err != nil {
			t.Fatal(err)
		}
		expect("after damage", "grid", stream.Entry{})
	})
}
