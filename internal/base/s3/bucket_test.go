package s3_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/dev/s3test"
)

// nowhere is never dialled.
const nowhere = "http://127.0.0.1:1"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func useEndpoint(t *testing.T, endpoint string) {
	for _, variable := range s3test.Environment(endpoint) {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
}

// A direct transport calls a store without a network, so that a test may run on a fake clock.
type direct struct{ store http.Handler }

func (d direct) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	if r.Body == nil {
		r.Body = http.NoBody
	}
	answer := httptest.NewRecorder()
	d.store.ServeHTTP(answer, r)
	return answer.Result(), r.Context().Err()
}

// open needs useEndpoint first.
func open(t *testing.T, store http.Handler) *s3.Bucket {
	b, err := s3.Open(t.Context(), s3test.Bucket, s3.Link{Transport: direct{store}})
	must(t, err)
	return b
}

// once strikes the first request of an operation, and reports whether it has.
func once(store *s3test.Memory, operation string, mishap s3test.Mishap) (struck func() bool) {
	var done atomic.Bool
	store.Mishap = func(r *http.Request) s3test.Mishap {
		if s3test.Operation(r) == operation && !done.Swap(true) {
			return mishap
		}
		return nil
	}
	return done.Load
}

func always(store *s3test.Memory, operation string, mishap s3test.Mishap) {
	store.Mishap = func(r *http.Request) s3test.Mishap {
		if s3test.Operation(r) == operation {
			return mishap
		}
		return nil
	}
}

// send returns an upload that has all of content, and is not completed.
func send(t *testing.T, b *s3.Bucket, key string, content []byte) (s3.Upload, error) {
	u, err := b.Begin(t.Context(), key)
	if err != nil {
		return u, err
	}
	return fill(t, b, b.Link(), u, content)
}

func fill(t *testing.T, b *s3.Bucket, link s3.Link, u s3.Upload, content []byte) (_ s3.Upload, err error) {
	w := s3.NewWriter(t.Context(), link, b.Signer(u), s3.NewBuffers(2, s3.MinPartBytes), 1)
	defer w.Discard()
	if _, err = w.Write(content); err == nil {
		u.Parts, err = w.Finish()
	}
	return u, err
}

func sent(t *testing.T, b *s3.Bucket, key string, content []byte) s3.Upload {
	t.Helper()
	u, err := send(t, b, key, content)
	must(t, err)
	return u
}

func requireEqual(t *testing.T, what string, got, want any) {
	t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		t.Fatalf("%s is %.200v, want %.200v", what, got, want)
	}
}

// tour makes each kind of request that an export or an import does, and checks the results.
func tour(t *testing.T, b *s3.Bucket, folder string) {
	ctx, record, file := t.Context(), folder+"record", folder+"file"
	var etag string
	for _, text := range []string{`{"turn":1}`, `{"turn":2}`} {
		written, err := b.Replace(ctx, record, etag, []byte(text))
		if err != nil && !errors.Is(err, s3.ErrChanged) { // which an own earlier try may cause
			t.Fatal(err)
		}
		content, read, unread := b.Get(ctx, record)
		must(t, unread)
		requireEqual(t, "the record", string(content), text)
		if etag = read; err == nil {
			requireEqual(t, "the new ETag", written, read)
		}
	}
	for _, stale := range []string{"", `"00000000000000000000000000000000"`} {
		if _, err := b.Replace(ctx, record, stale, []byte("{}")); !errors.Is(err, s3.ErrChanged) {
			t.Fatalf("a write on a false condition gives %v", err)
		}
	}

	content := []byte("the samples of one night")
	dropped, kept := sent(t, b, file, content), sent(t, b, file, content)
	requireEqual(t, "whether the upload is listed", isListed(t, b, dropped), true)
	must(t, b.Abort(ctx, dropped))
	requireEqual(t, "whether the aborted upload is listed", isListed(t, b, dropped), false)
	must(t, b.Complete(ctx, kept))
	must(t, b.Complete(ctx, kept))
	object, err := b.Head(ctx, file)
	must(t, err)
	requireEqual(t, "the size", object.Size, len(content))

	opened, err := b.FS(ctx).Open(file)
	must(t, err)
	defer opened.Close()
	if read, err := io.ReadAll(opened); err != nil || !bytes.Equal(read, content) {
		t.Fatalf("the file holds %q: %v", read, err)
	}
	for _, want := range []string{"[file record]", "[file]"} {
		names, err := b.List(ctx, folder)
		must(t, err)
		requireEqual(t, "the folder", names, want)
		must(t, b.Delete(ctx, record))
	}
}

func isListed(t *testing.T, b *s3.Bucket, u s3.Upload) bool {
	open, err := b.Uploads(t.Context(), u.Key)
	must(t, err)
	for _, other := range open {
		if other.ID == u.ID {
			return true
		}
	}
	return false
}
