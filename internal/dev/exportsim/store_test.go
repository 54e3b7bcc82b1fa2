package exportsim

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/format/envelope"
)

// stores holds the quirks of real stores, by their names.
var stores = map[string]s3test.Quirks{
	"S3":                     {},
	"S3 with SSE-KMS":        {OpaqueETags: true},
	"MinIO":                  {IgnoresDeleteCondition: true, MatchesMissingKey: true, ListsUploadsByKey: true},
	"Ceph":                   {BareETags: true, IgnoresDeleteCondition: true, WantsAllParts: true},
	"R2":                     {EqualParts: true, OneWriteASecond: true, IgnoresDeleteCondition: true},
	"no conditional DELETEs": {RefusesDeleteCondition: true},
	"MD5 only":               {IgnoresTrailers: true},
}

const completion = "CompleteMultipartUpload"

// oddities holds, by operation and name, what can go wrong once without any harm. "" stands for every operation.
var oddities = map[string]map[string]s3test.Mishap{
	"":           s3test.Passing,
	completion:   {"a flipped bit in a list of parts": flipListOfParts, "a completion that is only claimed": claimCompletion},
	"UploadPart": {"a flipped bit in a part's ETag": flipETag},
}

func odditiesOf(operation string) map[string]s3test.Mishap {
	all := maps.Clone(oddities[""])
	maps.Copy(all, oddities[operation])
	return all
}

func flipPart(w http.ResponseWriter, r *http.Request, store http.Handler) {
	part, _ := io.ReadAll(r.Body) // it is in memory
	part[len(part)/2] ^= 1
	r.Body = io.NopCloser(bytes.NewReader(part))
	store.ServeHTTP(w, r)
}

func failUnder200(w http.ResponseWriter, r *http.Request, store http.Handler) {
	w.Header().Set("ETag", `"0"`)
	s3test.Refuse(http.StatusOK, "InternalError")(w, r, store)
}

func flipListOfParts(w http.ResponseWriter, r *http.Request, store http.Handler) {
	list, _ := io.ReadAll(r.Body) // it is in memory
	list[bytes.Index(list, []byte("</ETag>"))-10] ^= 1
	r.Body = io.NopCloser(bytes.NewReader(list))
	store.ServeHTTP(w, r)
}

func claimCompletion(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
	fmt.Fprint(w, `<CompleteMultipartUploadResult><ETag>"0"</ETag></CompleteMultipartUploadResult>`)
}

func flipETag(w http.ResponseWriter, r *http.Request, store http.Handler) {
	sound := httptest.NewRecorder()
	store.ServeHTTP(sound, r)
	if etag := []byte(sound.Header().Get("ETag")); len(etag) > 0 {
		etag[1] ^= 1
		w.Header().Set("ETag", string(etag))
	}
	w.WriteHeader(sound.Code)
	_, _ = sound.Body.WriteTo(w) // it is in memory
}

// expire aborts a request's upload just before it, as a lifecycle rule would.
func expire(w http.ResponseWriter, r *http.Request, store http.Handler) {
	abort := r.Clone(r.Context())
	abort.Method, abort.Body = http.MethodDelete, http.NoBody
	store.ServeHTTP(httptest.NewRecorder(), abort)
	store.ServeHTTP(w, r)
}

// spoil has the store call choose for each request, with how many of that operation and key came before it.
// It ends with calmDown.
func (w *world) spoil(choose func(r *http.Request, operation string, before int) s3test.Mishap) {
	var mu sync.Mutex
	seen := make(map[string]int)
	w.spoiler.Store(new(func(r *http.Request) s3test.Mishap {
		mu.Lock()
		defer mu.Unlock()
		operation := s3test.Operation(r)
		if r.URL.Query().Get("partNumber") == strconv.Itoa(s3.MaxParts) {
			operation = "the probe of trailers"
		}
		seen[operation+r.URL.Path]++
		return choose(r, operation, seen[operation+r.URL.Path]-1)
	}))
}

// spoilAll has mishap answer every request of one operation.
func (w *world) spoilAll(operation string, mishap s3test.Mishap) {
	w.spoil(func(_ *http.Request, asked string, _ int) s3test.Mishap {
		if asked != operation {
			return nil
		}
		return mishap
	})
}

// spoilEachFile has mishap answer the first try of each file's first part. The probe of trailers goes well.
func (w *world) spoilEachFile(event string, mishap s3test.Mishap) {
	w.spoil(func(_ *http.Request, operation string, before int) s3test.Mishap {
		if operation != "UploadPart" || before > 0 {
			return nil
		}
		w.note(event)
		return mishap
	})
}

// spoilAtRandom gives each request an oddity with chance p. With the same chance, an upload expires at its end.
func (w *world) spoilAtRandom(p float64) {
	w.spoil(func(_ *http.Request, operation string, _ int) s3test.Mishap {
		switch {
		case operation == completion && w.chance(p):
			return expire
		case !w.chance(p):
			return nil
		}
		choices := odditiesOf(operation)
		name := pickName(w, choices)
		w.note(name)
		return choices[name]
	})
}

func (w *world) chooseMishap(r *http.Request) s3test.Mishap {
	if choose := w.spoiler.Load(); choose != nil {
		return (*choose)(r)
	}
	return nil
}

// edit changes the object whose key ends with suffix, or deletes it if change returns nil. No run may be under way.
func (w *world) edit(suffix string, change func([]byte) []byte) {
	for key, object := range w.bucket.Objects() {
		if !strings.HasSuffix(key, suffix) {
			continue
		}
		text, method := change(object.Content), http.MethodPut
		if text == nil {
			method = http.MethodDelete
		}
		w.bucket.OnChange = nil
		w.bucket.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(method, "/lake/"+key, bytes.NewReader(text)))
		w.bucket.OnChange, w.watch = w.checkChange, bucketWatch{}
	}
}

type fields map[string]json.RawMessage

// editRecord changes the record, and writes it in version 1, which lacks only what a reader can work out.
func (w *world) editRecord(change func(fields)) {
	w.edit("job.json", func(text []byte) []byte {
		var record fields
		if err := envelope.Unmarshal(text, 2, &record); err != nil {
			w.t.Fatal(err)
		}
		delete(record, "uploads")
		change(record)
		text, _ = envelope.Marshal(1, record) // it was JSON
		return text
	})
}

// plant puts another program's file into the bucket. No upload may be open.
func (w *world) plant(key string) {
	objects := map[string]s3test.Object{key: {Content: []byte(planted), ETag: `"planted"`}}
	maps.Copy(objects, w.bucket.Objects())
	w.bucket.Restore(objects)
}

const planted = "not Sluice's"

func isPlanted(_ string, object s3test.Object) bool { return string(object.Content) == planted }
