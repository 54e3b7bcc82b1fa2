// Package s3test gives tests an object store: a real SeaweedFS or MinIO on loopback, or one in memory.
//
// [Memory] holds requests to what S3's documents say, where real stores are laxer. No test may reach a store that it
// has not started, so each program gets an environment that points only there:
//
//	store := httptest.NewServer(new(s3test.Memory))
//	cmd.Env = s3test.Environment(store.URL)
package s3test

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/dev/sink"
)

// Bucket is the one bucket of every store here.
const Bucket = "lake"

// pageSize is small, so that every listing has pages.
const pageSize = 7

// Environment returns the variables that point AWS's libraries at endpoint, and at nothing else.
func Environment(endpoint string) []string {
	return []string{
		"AWS_ENDPOINT_URL=" + endpoint, "AWS_ENDPOINT_URL_S3=" + endpoint, "AWS_REGION=us-east-1",
		"AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey, "AWS_SESSION_TOKEN=", "AWS_PROFILE=",
		"AWS_CA_BUNDLE=", "SLUICE_S3_SSE=", "SLUICE_S3_SSE_KMS_KEY_ID=",
		"AWS_EC2_METADATA_DISABLED=true", "AWS_CONFIG_FILE=/dev/null", "AWS_SHARED_CREDENTIALS_FILE=/dev/null",
	}
}

// Memory is a store that holds requests to what S3's documents say, where SeaweedFS is laxer. It checks
// what a signature covers, but not the signature itself. The zero value is an empty bucket.
type Memory struct {
	Quirks
	// Mishap, if set, chooses what goes wrong with a request. It returns nil for nothing.
	Mishap func(*http.Request) Mishap
	// OnChange, if set, sees the objects after each request that may have changed them.
	OnChange func(r *http.Request, objects map[string]Object)

	mu      sync.Mutex
	objects map[string]Object
	uploads map[string]*upload
	begun   int
	written map[string]time.Time // by key
}

// Quirks are the lasting ways in which real stores differ from Amazon's usual answers.
type Quirks struct {
	// IgnoresConditions makes it a store that Sluice must refuse.
	IgnoresConditions bool
	// IgnoresDeleteCondition deletes whatever If-Match says, as MinIO does.
	IgnoresDeleteCondition bool
	// RefusesDeleteCondition answers 501 to a DELETE with If-Match.
	RefusesDeleteCondition bool
	// MatchesMissingKey takes a PUT with If-Match if the key has no object, as MinIO does.
	MatchesMissingKey bool
	// ListsUploadsByKey takes the prefix of a listing of uploads for a whole key, as MinIO does.
	ListsUploadsByKey bool
	// BareETags finds no match for a write's If-Match in quotes, as Ceph does.
	BareETags bool
	// OpaqueETags gives objects and parts ETags that are no MD5, as under SSE-KMS.
	OpaqueETags bool
	// IgnoresTrailers takes a part whatever the CRC after it says.
	IgnoresTrailers bool
	// EqualParts completes only an upload whose parts but the last have one size, as R2 does.
	EqualParts bool
	// CopiesNoParts answers 501 to UploadPartCopy.
	CopiesNoParts bool
	// WantsAllParts completes an upload only from a list of all its parts, as Ceph does.
	WantsAllParts bool
	// TakesSmallParts completes an upload whose parts are below S3's least size.
	TakesSmallParts bool
	// OneWriteASecond answers 429 to a PUT within a second of the key's last, as R2 does.
	OneWriteASecond bool
}

// An Object does not change.
type Object struct {
	Content  []byte
	ETag     string
	metadata http.Header
}

type upload struct {
	key      string
	metadata http.Header
	parts    map[int]Object
}

type refusal struct {
	status int
	code   string
}

// Objects returns all objects by their keys.
func (m *Memory) Objects() map[string]Object {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.objects)
}

// Restore replaces all objects, and drops all uploads as a lifecycle rule would.
func (m *Memory) Restore(objects map[string]Object) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.objects, m.uploads = maps.Clone(objects), nil
}

// UploadIDs names the uploads that have not ended.
func (m *Memory) UploadIDs() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Collect(maps.Keys(m.uploads))
}

func (m *Memory) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if m.Mishap != nil {
		if mishap := m.Mishap(r); mishap != nil {
			mishap(w, r, http.HandlerFunc(m.answer))
			return
		}
	}
	m.answer(w, r)
}

func (m *Memory) answer(w http.ResponseWriter, r *http.Request) {
	var received bytes.Buffer
	_, err := sink.CopyBody(&received, r)
	if errors.Is(err, sink.ErrBadDigest) && m.IgnoresTrailers {
		err = nil
	}
	content := received.Bytes()
	sum := md5.Sum(content)
	body := Object{Content: content, ETag: fmt.Sprintf(`"%x"`, sum)}
	if m.OpaqueETags {
		body.ETag = fmt.Sprintf(`"%x"`, md5.Sum(sum[:]))
	}
	key, inBucket := strings.CutPrefix(r.URL.Path, "/"+Bucket)
	var refused *refusal
	switch claimed := r.Header.Get("Content-MD5"); {
	case errors.Is(err, sink.ErrBadDigest):
		refused = &refusal{http.StatusBadRequest, "BadDigest"}
	case err != nil:
		refused = &refusal{http.StatusBadRequest, "IncompleteBody"}
	case !inBucket:
		refused = &refusal{http.StatusNotFound, "NoSuchBucket"}
	case claimed != "" && claimed != base64.StdEncoding.EncodeToString(sum[:]):
		refused = &refusal{http.StatusBadRequest, "BadDigest"}
	default:
		refused = m.serve(w, r, strings.TrimPrefix(key, "/"), body)
	}
	if refused != nil {
		Refuse(refused.status, refused.code)(w, r, nil)
	}
}

func (m *Memory) serve(w http.ResponseWriter, r *http.Request, key string, body Object) *refusal {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.objects == nil {
		m.objects = make(map[string]Object)
	}
	if m.written == nil {
		m.written = make(map[string]time.Time)
	}
	if m.OnChange != nil && r.Method != http.MethodGet && r.Method != http.MethodHead {
		defer m.OnChange(r, m.objects)
	}
	switch query := r.URL.Query(); {
	case query.Has("uploadId"):
		return m.serveUpload(w, r, key, body)
	case query.Has("uploads") && r.Method == http.MethodPost:
		m.begin(w, r, key)
	case query.Has("uploads"):
		m.listUploads(w, query.Get("prefix"), query.Get("upload-id-marker"))
	case key == "":
		m.list(w, query.Get("prefix"), query.Get("continuation-token"))
	default:
		return m.serveObject(w, r, key, body)
	}
	return nil
}

func (m *Memory) serveObject(w http.ResponseWriter, r *http.Request, key string, body Object) *refusal {
	object, exists := m.objects[key]
	match, noneMatch := r.Header.Get("If-Match"), r.Header.Get("If-None-Match")
	puts, deletes := r.Method == http.MethodPut, r.Method == http.MethodDelete
	if m.IgnoresConditions || m.IgnoresDeleteCondition && deletes || m.MatchesMissingKey && puts && !exists {
		match, noneMatch = "", ""
	}
	matches := strings.Trim(match, `"`) == strings.Trim(object.ETag, `"`)
	if m.BareETags && (puts || deletes) {
		matches = match == strings.Trim(object.ETag, `"`)
	}
	switch {
	case m.RefusesDeleteCondition && deletes && match != "":
		return &refusal{http.StatusNotImplemented, "NotImplemented"}
	case m.OneWriteASecond && puts && time.Since(m.written[key]) < time.Second:
		return &refusal{http.StatusTooManyRequests, "TooManyRequests"}
	case !exists && (match != "" || r.Method == http.MethodGet || r.Method == http.MethodHead):
		return &refusal{http.StatusNotFound, "NoSuchKey"}
	case match != "" && !matches, noneMatch != "" && exists:
		return &refusal{http.StatusPreconditionFailed, "PreconditionFailed"}
	case puts:
		m.objects[key], m.written[key] = body, time.Now()
		w.Header().Set("ETag", body.ETag)
	case deletes:
		delete(m.objects, key)
		w.WriteHeader(http.StatusNoContent)
	default:
		maps.Copy(w.Header(), object.metadata)
		w.Header().Set("ETag", object.ETag)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(object.Content))
	}
	return nil
}

func (m *Memory) list(w io.Writer, prefix, after string) {
	var names []string
	for key := range m.objects {
		if name, ok := strings.CutPrefix(key, prefix); ok {
			names = append(names, prefix+strings.SplitAfter(name, "/")[0])
		}
	}
	names, more := page(names, after)
	fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%t</IsTruncated>", more)
	for _, name := range names {
		if strings.HasSuffix(name, "/") {
			fmt.Fprintf(w, "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>", name)
		} else {
			fmt.Fprintf(w, "<Contents><Key>%s</Key><Size>%d</Size></Contents>", name, len(m.objects[name].Content))
		}
	}
	if more {
		fmt.Fprintf(w, "<NextContinuationToken>%s</NextContinuationToken>", names[len(names)-1])
	}
	fmt.Fprint(w, "</ListBucketResult>")
}

func page(all []string, after string) (names []string, more bool) {
	slices.Sort(all)
	names = slices.DeleteFunc(slices.Compact(all), func(name string) bool { return name <= after })
	return names[:min(len(names), pageSize)], len(names) > pageSize
}
