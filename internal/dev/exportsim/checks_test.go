package exportsim

import (
	"bytes"
	"encoding/json"
	"errors"
	"hash/crc32"
	"maps"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A bucketWatch is what checkChange remembers. It belongs to the store's lock.
type bucketWatch struct {
	record, manifest history
	owner            any // the process that wrote the record last
}

// A history holds the ETags that an object has had.
type history []string

// add reports whether the object has changed. A late request's condition would hold again if it went back.
func (h *history) add(w *world, name string, now s3test.Object) (changed bool) {
	if len(*h) > 0 && (*h)[len(*h)-1] == now.ETag {
		return false
	}
	if (slices.Contains(*h, now.ETag) || now.ETag == "" && len(*h) > 0) && !w.bucket.IgnoresConditions {
		w.t.Errorf("the %s has gone back to earlier bytes, or to none", name)
	}
	*h = append(*h, now.ETag)
	return true
}

// checkChange holds after every single request: a manifest describes exactly the files that are there.
// A commit may instead warn readers: by a placeholder for a single file's manifest, or by a guard among
// a folder's files, at which whoever reads them all fails. The files that a manifest names are there even then.
func (w *world) checkChange(r *http.Request, objects map[string]s3test.Object) {
	objects = maps.Clone(objects)
	maps.DeleteFunc(objects, isPlanted)
	delete(objects, listKey)
	record, manifest := find(objects, "job.json"), find(objects, "manifest.json")
	if w.watch.record.add(w, "record", record) {
		w.watch.owner = r.Context().Value(senderKey{})
	}
	w.watch.manifest.add(w, "manifest", manifest)
	if manifest.ETag == "" || isPlaceholder(manifest) && isCommitting(record) {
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
	if named != len(m.Files) || len(objects) != named+2 && (!isGuarded(objects) || !isCommitting(record)) {
		w.t.Errorf("mixed export: after %s %s, the manifest names %d files, of which %d are there, among %d",
			r.Method, r.URL.Path, len(m.Files), named, len(objects)-2)
	}
}

func isPlaceholder(manifest s3test.Object) bool {
	return bytes.HasPrefix(manifest.Content, []byte(`{"being_replaced_by"`))
}

func isGuarded(objects map[string]s3test.Object) bool {
	for key, object := range objects {
		if strings.HasSuffix(key, ".parquet") && !bytes.HasSuffix(object.Content, []byte("PAR1")) {
			return true
		}
	}
	return false
}

func find(objects map[string]s3test.Object, suffix string) s3test.Object {
	for key, object := range objects {
		if strings.HasSuffix(key, suffix) {
			return object
		}
	}
	return s3test.Object{}
}

func hasWork(record s3test.Object) bool { return bytes.Contains(record.Content, []byte(`"uploads"`)) }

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

func (w *world) requireNoUploads(except ...string) {
	w.t.Helper()
	if left := slices.DeleteFunc(w.bucket.UploadIDs(), func(id string) bool { return slices.Contains(except, id) }); len(left) > 0 {
		w.t.Fatalf("%d uploads are left over", len(left))
	}
}

// unrecordedUploads returns those that a later run can find only in a listing.
func (w *world) unrecordedUploads() []string {
	record := find(w.bucket.Objects(), "job.json").Content
	return slices.DeleteFunc(w.bucket.UploadIDs(), func(id string) bool { return bytes.Contains(record, []byte(`"`+id+`"`)) })
}
