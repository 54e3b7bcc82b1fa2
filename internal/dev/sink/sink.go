// Package sink is an object store that costs next to nothing, so that an export can be timed without one.
//
// It has the bucket "lake". It keeps the objects that are put whole, and drops the parts of uploads. A part's ETag
// holds its size, so any sink can complete an upload whose parts went to others: each machine runs its own, on loopback.
//
//	err := http.Serve(listener, sink.New())
package sink

import (
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// Bucket is the name of the only bucket.
const Bucket = "lake"

// maxObjectBytes limits what is kept.
const maxObjectBytes = 64 << 20

// A Store is an http.Handler that speaks enough of S3 for exports. It checks a part's CRC-32C,
// but no signature, and no MD5, which would cost it more than all else.
type Store struct {
	mu      sync.Mutex
	objects map[string]object
	uploads map[string]upload // by id
	begun   int
}

type object struct {
	content  []byte // nil if it came in parts
	size     int64
	etag     string
	metadata http.Header
}

type upload struct {
	key      string
	metadata http.Header
}

// New returns an empty store.
func New() *Store { return &Store{objects: map[string]object{}, uploads: map[string]upload{}} }

func (s *Store) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	bucket, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	query := r.URL.Query()
	if bucket != Bucket {
		refuse(w, http.StatusNotFound, "NoSuchBucket")
		return
	}
	if query.Has("partNumber") {
		dropPart(w, r)
		return
	}
	content, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxObjectBytes))
	if err != nil {
		refuse(w, http.StatusBadRequest, "IncompleteBody")
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case query.Has("uploadId"):
		s.serveUpload(w, r, query.Get("uploadId"), content)
	case query.Has("uploads") && r.Method == http.MethodPost:
		s.begin(w, r, key)
	case query.Has("uploads"):
		s.listUploads(w, query.Get("prefix"))
	case key == "":
		s.list(w, query.Get("prefix"))
	default:
		s.serveObject(w, r, key, content)
	}
}

func (s *Store) begin(w http.ResponseWriter, r *http.Request, key string) {
	s.begun++
	id := strconv.Itoa(s.begun)
	s.uploads[id] = upload{key, metadataOf(r)}
	answer(w, "InitiateMultipartUploadResult", struct{ Bucket, Key, UploadId string }{Bucket, key, id}) //nolint:revive,staticcheck // S3's name
}

func (s *Store) serveUpload(w http.ResponseWriter, r *http.Request, id string, content []byte) {
	u, exists := s.uploads[id]
	switch {
	case !exists:
		refuse(w, http.StatusNotFound, "NoSuchUpload")
	case r.Method == http.MethodDelete:
		delete(s.uploads, id)
		w.WriteHeader(http.StatusNoContent)
	case r.Method == http.MethodPost:
		made, err := objectOf(content)
		if err != nil {
			refuse(w, http.StatusBadRequest, "InvalidPart")
			return
		}
		made.metadata = u.metadata
		s.objects[u.key] = made
		delete(s.uploads, id)
		answer(w, "CompleteMultipartUploadResult", struct{ Bucket, Key, ETag string }{Bucket, u.key, made.etag})
	default: // only the sinks that dropped the parts have seen them
		refuse(w, http.StatusNotImplemented, "NotImplemented")
	}
}

// objectOf returns the object that a list of parts describes.
func objectOf(list []byte) (made object, err error) {
	var parts struct {
		ETags []string `xml:"Part>ETag"`
	}
	if err := xml.Unmarshal(list, &parts); err != nil {
		return made, err
	}
	for _, etag := range parts.ETags {
		var size int64
		if _, err := fmt.Sscanf(strings.Trim(etag, `"`), "%d-dropped", &size); err != nil {
			return made, err
		}
		made.size += size
	}
	made.etag = fmt.Sprintf(`"%x-%d"`, md5.Sum(list), len(parts.ETags))
	return made, nil
}

func (s *Store) listUploads(w http.ResponseWriter, prefix string) {
	type entry struct {
		Key string
		ID  string `xml:"UploadId"`
	}
	var listing struct {
		IsTruncated bool
		Upload      []entry
	}
	for id, u := range s.uploads {
		if strings.HasPrefix(u.key, prefix) {
			listing.Upload = append(listing.Upload, entry{u.key, id})
		}
	}
	answer(w, "ListMultipartUploadsResult", listing)
}

func (s *Store) list(w http.ResponseWriter, prefix string) {
	type entry struct {
		Key, ETag string
		Size      int64
	}
	listing := struct {
		Name        string
		IsTruncated bool
		KeyCount    int
		Contents    []entry
	}{Name: Bucket}
	for _, key := range slices.Sorted(maps.Keys(s.objects)) {
		if o := s.objects[key]; strings.HasPrefix(key, prefix) {
			listing.Contents = append(listing.Contents, entry{key, o.etag, o.size})
		}
	}
	listing.KeyCount = len(listing.Contents)
	answer(w, "ListBucketResult", listing)
}

func (s *Store) serveObject(w http.ResponseWriter, r *http.Request, key string, content []byte) {
	old, exists := s.objects[key]
	switch match := r.Header.Get("If-Match"); {
	case !exists && (match != "" || r.Method == http.MethodGet || r.Method == http.MethodHead):
		refuse(w, http.StatusNotFound, "NoSuchKey")
	case match != "" && match != old.etag, exists && r.Header.Get("If-None-Match") != "":
		refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
	case r.Method == http.MethodPut:
		made := object{content, int64(len(content)), fmt.Sprintf(`"%x"`, md5.Sum(content)), metadataOf(r)}
		s.objects[key] = made
		w.Header().Set("ETag", made.etag)
	case r.Method == http.MethodDelete:
		delete(s.objects, key)
		w.WriteHeader(http.StatusNoContent)
	case r.Method == http.MethodGet && old.content == nil:
		refuse(w, http.StatusForbidden, "InvalidObjectState")
	default:
		maps.Copy(w.Header(), old.metadata)
		w.Header().Set("ETag", old.etag)
		w.Header().Set("Content-Length", strconv.FormatInt(old.size, 10))
		_, _ = w.Write(old.content) // the client notices
	}
}

func metadataOf(r *http.Request) http.Header {
	metadata := r.Header.Clone()
	maps.DeleteFunc(metadata, func(name string, _ []string) bool { return !strings.HasPrefix(name, "X-Amz-Meta-") })
	return metadata
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	answer(w, "Error", struct{ Code string }{code})
}

func answer(w io.Writer, name string, body any) {
	_ = xml.NewEncoder(w).EncodeElement(body, xml.StartElement{Name: xml.Name{Local: name}}) // the client notices
}
