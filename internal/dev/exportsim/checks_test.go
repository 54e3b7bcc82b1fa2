package exportsim

import (
	"encoding/json"
	"errors"
	"hash/crc32"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"

	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A bucketWatch is what checkChange remembers. It belongs to the store's lock.
type bucketWatch struct {
	record   s3test.Object
	earlier  map[string]bool // the ETags that the record has had
	owner    any             // the process that wrote the record last
	manifest s3test.Object
	// isLate says that the manifest was written by a run that was no longer the owner.
	isLate bool
}

// checkChange holds after every single request: a manifest describes exactly the files that are there.
// Only one that arrives late, during a later run's commit, may not.
func (w *world) checkChange(r *http.Request, objects map[string]s3test.Object) {
	watch, sender := &w.watch, r.Context().Value(senderKey{})
	record, manifest := find(objects, "job.json"), find(objects, "manifest.json")
	if record.ETag != watch.record.ETag {
		if watch.earlier[record.ETag] && !w.bucket.IgnoresConditions {
			w.t.Errorf("the record has gone back to earlier bytes")
		}
		if watch.earlier == nil {
			watch.earlier = make(map[string]bool)
		}
		watch.record, watch.owner, watch.earlier[record.ETag] = record, sender, true
	}
	if manifest.ETag != watch.manifest.ETag {
		watch.manifest, watch.isLate = manifest, sender != watch.owner
	}
	if manifest.ETag == "" || watch.isLate && isCommitting(record) {
		return
	}
	m, err := files.ParseManifest(manifest.Content)
	if err != nil {
		w.t.Errorf("the manifest is damaged: %v", err)
		return
	}
	named := 0
	for key, object := range objects {
		for _, file := range m.Files {
			if file.Name == path.Base(key) && file.CRC32C == crc32.Checksum(object.Content, crc32.MakeTable(crc32.Castagnoli)) {
				named++
			}
		}
	}
	if named != len(m.Files) || len(objects) != named+2 {
		w.t.Errorf("mixed export: after %s %s, the manifest names %d files, of which %d are there, among %d",
			r.Method, r.URL.Path, len(m.Files), named, len(objects)-2)
	}
}

func find(objects map[string]s3test.Object, suffix string) s3test.Object {
	for key, object := range objects {
		if strings.HasSuffix(key, suffix) {
			return object
		}
	}
	return s3test.Object{}
}

func isCommitting(record s3test.Object) bool {
	var envelope struct{ Content struct{ Commit any } }
	return json.Unmarshal(record.Content, &envelope) == nil && envelope.Content.Commit != nil
}

// requireHolds reads every sample of the bucket's one export.
func (w *world) requireHolds(want series.Totals) {
	w.t.Helper()
	dir, export := w.t.TempDir(), "night"
	for key, object := range w.bucket.Objects() {
		file := filepath.Join(dir, key)
		if err := errors.Join(os.MkdirAll(filepath.Dir(file), 0o777), os.WriteFile(file, object.Content, 0o666)); err != nil {
			w.t.Fatal(err)
		}
		if strings.HasSuffix(key, ".native") {
			export = key
		}
	}
	verified, err := files.VerifyAll(w.t.Context(), []string{filepath.Join(dir, export)})
	if err != nil || verified[0].Manifest == nil || verified[0].Trailer.Totals != want {
		w.t.Fatalf("lost export: the bucket holds %+v, %v; want %+v", verified, err, want)
	}
}

func (w *world) requireIdle() {
	w.t.Helper()
	for _, s := range w.servers {
		if held, reserved := s.tree.Held(), s.tree.Ledger.Reserved(); held != 0 || reserved != 0 {
			w.t.Fatalf("%s is not free: it holds %d queries and frames, and %d bytes", s.name, held, reserved)
		}
	}
}

func (w *world) requireNoUploads() {
	w.t.Helper()
	if n := w.bucket.Uploads(); n != 0 {
		w.t.Fatalf("%d uploads are left over", n)
	}
}
