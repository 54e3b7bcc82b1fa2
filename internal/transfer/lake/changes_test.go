package lake

import (
	"encoding/json"
	"maps"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/format/iceberg"
)

// A reader of changes goes through the entries that each snapshot has written itself.
func TestTheSnapshotOfARefreshedNightRecordsWhatItRemoves(t *testing.T) {
	w := newWorld(t)
	followed := make(map[string]int64) // the rows of each file
	kept := 0
	for _, date := range []string{"2027-01-03", "2027-01-04", "2027-01-03", "2027-01-03"} {
		w.refresh(date, 1)
		w.mustRun(date, nil)
		var m iceberg.Metadata
		if err := json.Unmarshal(w.files["/table/metadata/v"+string(w.files["/table/metadata/"+hintName])+".metadata.json"], &m); err != nil {
			t.Fatal(err)
		}
		list, err := iceberg.DecodeList(w.files[m.Current().ManifestList])
		if err != nil {
			t.Fatal(err)
		}
		live := make(map[string]int64)
		for _, listed := range list.Manifests {
			manifest, err := iceberg.DecodeManifest(w.files[listed.Path])
			if err != nil || int(listed.DeletedFiles) != len(manifest.Removed) || listed.DeletedRows != int64(len(manifest.Removed)) { // each has a row
				t.Fatalf("%+v is listed as %+v: %v", manifest, listed, err)
			}
			for _, file := range manifest.Files {
				live[file.Path] = file.Rows
			}
			if listed.SnapshotID != m.Current().ID {
				continue
			}
			for _, file := range manifest.Removed {
				delete(followed, file.Path)
			}
			for _, file := range manifest.Files {
				if file.AddedBy == (iceberg.Origin{}) {
					followed[file.Path] += file.Rows
				} else {
					kept++
				}
			}
		}
		if !maps.Equal(followed, live) {
			t.Fatalf("after %s the changes add up to %v, and the table has %v", date, followed, live)
		}
	}
	if kept == 0 {
		t.Error("no refresh has kept a file")
	}
}

func TestALostRemovalIsMendedAndAnExpiredOneGoes(t *testing.T) {
	w := newWorld(t)
	removals := func() (paths []string) {
		for path := range w.files {
			if strings.Contains(path, removalsDir) {
				paths = append(paths, path)
			}
		}
		return paths
	}
	for range 3 {
		w.refresh("2027-01-03", 1)
		w.mustRun("2027-01-03", new(time.Duration))
	}
	if len(removals()) != 1 {
		t.Fatalf("one snapshot has the removals %v", removals())
	}
	delete(w.files, removals()[0])
	w.mustRun("2027-01-03", nil)
	w.check()
}
