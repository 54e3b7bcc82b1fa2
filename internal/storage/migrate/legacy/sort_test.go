package legacy

import (
	"math/rand/v2"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/dirtyfs"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

func TestASorterLeavesLittleUnsynced(t *testing.T) {
	key, err := series.KeyFromMap(map[string]string{"__name__": "m"})
	if err != nil {
		t.Fatal(err)
	}
	for name, memory := range map[string]int64{"many small files": 4 << 20, "one large file": 1 << 30} {
		t.Run(name, func(t *testing.T) {
			fs, random := dirtyfs.New(), rand.New(rand.NewPCG(1, 1))
			s := sorter{fs: fs, memory: memory}
			var samples chunk.Samples
			for thousand := range int64(1200) { // random values take about 8 bytes each
				samples.Reset()
				for i := range int64(1000) {
					samples.Append(thousand*1000+i, random.Float64())
				}
				if err := s.add(key, samples); err != nil {
					t.Fatal(err)
				}
			}
			if err := s.flush(); err != nil || fs.Peak() > 5<<20 {
				t.Fatalf("%d bytes were not synced: %v", fs.Peak(), err)
			}
		})
	}
}
