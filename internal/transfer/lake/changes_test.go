package lake

import (
	"encoding/json"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/format/iceberg"
)

func TestTheSnapshotOfARefreshedNightRecordsWhatItRemoves(t *testing.T) {
	const unrecorded = "the snapshot records no removed row"
	knownbug.Expect(t, unrecorded, func(t *testing.T) {
		w := newWorld(t)
		for range 2 {
			w.refresh("2027-01-03", 0)
			w.mustRun("2027-01-03", nil)
		}
		var m iceberg.Metadata
		if err := json.Unmarshal(w.files["/table/metadata/v"+string(w.files["/table/metadata/"+hintName])+".metadata.json"], &m); err != nil {
			t.Fatal(err)
		}
		list, err := iceberg.DecodeList(w.files[m.Snapshots[len(m.Snapshots)-1].ManifestList])
		if err != nil {
			t.Fatal(err)
		}
		if !slices.ContainsFunc(list.Manifests, func(l iceberg.Listed) bool { return l.DeletedRows > 0 }) {
			t.Error(unrecorded)
		}
	})
}
