package floor

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestAServerGoesOnWithoutAFileThatItCannotUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, floor := slog.New(slog.DiscardHandler), stream.Floor{Entry: stream.Entry{Term: 2000, Index: 9}, OnAll: stream.Entry{Term: 1, Index: 4}}
		path := filepath.Join(t.TempDir(), "state", "floors")
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		expect := func(when string, want stream.Floor) {
			t.Helper()
			if got := openFile(path, log).clone().Of(0); got != want {
				t.Errorf("%s, the floor is %v, want %v", when, got, want)
			}
		}

		must(os.WriteFile(filepath.Dir(path), nil, 0o666))
		f := openFile(path, log)
		f.update(func(kept *stream.Floors) { kept.Raise(series.Residue{Modulus: 1}, floor) })
		expect("with a file in its folder's place", stream.Floor{})
		must(os.Remove(filepath.Dir(path)))
		f.update(func(*stream.Floors) {})
		expect("once the folder can be made", floor)
		must(os.Truncate(path, 50))
		expect("after damage", stream.Floor{})
	})
}

func TestClustersAndTheirCopiesShareNoFile(t *testing.T) {
	isTaken := map[string]bool{}
	for _, cluster := range []*topology.Topology{{Cluster: "a"}, {Cluster: "a-b"}, {Cluster: "a", Copy: "b"}, {Cluster: "a", Copy: "c"}} {
		name := FileName(cluster, "root-0")
		if isTaken[name] {
			t.Errorf("two clusters have %s", name)
		}
		isTaken[name] = true
	}
}
