package s3_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/dev/s3test"
)

func storeWith(t *testing.T, content string) (*s3test.Memory, *s3.Bucket) {
	store := new(s3test.Memory)
	b := open(t, store)
	_, err := b.Replace(t.Context(), "file", "", []byte(content))
	must(t, err)
	return store, b
}

func keyDenied(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
	w.WriteHeader(http.StatusForbidden)
	_, _ = io.WriteString(w, "<Error><Code>AccessDenied</Code><Message>User: reader is not authorized to perform: kms:Decrypt</Message></Error>")
}

func TestTheClassOfAFailedRead(t *testing.T) {
	useEndpoint(t, nowhere)
	for name, c := range map[string]struct {
		offset int64
		mishap s3test.Mishap
		want   s3.Class
	}{
		"missing":                  {0, s3test.Refuse(http.StatusNotFound, "NoSuchKey"), s3.Lost},
		"cut before the range":     {10, nil, s3.Lost},
		"cut within the range":     {8, nil, s3.Lost},
		"cut by the network":       {0, s3test.Cut, s3.Unknown},
		"a gateway without route":  {0, s3test.Refuse(http.StatusNotFound, ""), s3.Unknown},
		"frozen":                   {0, s3test.Refuse(http.StatusForbidden, "InvalidObjectState"), s3.Unreadable},
		"denied":                   {0, s3test.Refuse(http.StatusForbidden, "AccessDenied"), s3.Denied},
		"its key is disabled":      {0, s3test.Refuse(http.StatusBadRequest, "KMS.DisabledException"), s3.Unreadable},
		"its key is to be deleted": {0, s3test.Refuse(http.StatusBadRequest, "KMS.KMSInvalidStateException"), s3.Unreadable},
		"MinIO lacks its key":      {0, s3test.Refuse(http.StatusNotFound, "kms:KeyNotFound"), s3.Unreadable},
		"its key is denied":        {0, keyDenied, s3.Unreadable},
		"the key service is busy":  {0, s3test.Refuse(http.StatusBadRequest, "KMS.ThrottlingException"), s3.Throttled},
		"throttled for good":       {0, s3test.Refuse(http.StatusServiceUnavailable, "SlowDown"), s3.Throttled},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, b := storeWith(t, "0123456789")
				always(store, "GetObject", c.mishap)
				signed := func() (string, error) { return b.SignRead(t.Context(), "file") }
				for _, err := range []error{
					b.ReadAt(t.Context(), "file", make([]byte, 4), c.offset),
					b.Link().ReadSigned(t.Context(), signed, make([]byte, 4), c.offset),
				} {
					if err == nil || s3.ClassOf(err) != c.want {
						t.Errorf("%v has class %d, want %d", err, s3.ClassOf(err), c.want)
					}
				}
			})
		})
	}
}

func TestAWholeObjectAnswersOnlyARangeThatCoversIt(t *testing.T) {
	useEndpoint(t, nowhere)
	synctest.Test(t, func(t *testing.T) {
		store, b := storeWith(t, "0123")
		always(store, "GetObject", altered(func(answer *httptest.ResponseRecorder) {
			answer.Code = http.StatusOK
			answer.Header().Del("Content-Range")
		}))
		read := make([]byte, 4)
		must(t, b.ReadAt(t.Context(), "file", read, 0))
		requireEqual(t, "the content", string(read), "0123")
		if b.ReadAt(t.Context(), "file", read[:2], 2) == nil {
			t.Error("an answer without a range passes for the bytes at 2")
		}
	})
}

func TestReadsSlowDownToTheRateOfAStore(t *testing.T) {
	useEndpoint(t, nowhere)
	for _, code := range []string{"SlowDown", "SlowDownRead", ""} { // Amazon, MinIO, and a gateway such as nginx
		t.Run(code, func(t *testing.T) { readAtLimitedRate(t, s3test.Refuse(http.StatusServiceUnavailable, code)) })
	}
}

func readAtLimitedRate(t *testing.T, refusal s3test.Mishap) {
	synctest.Test(t, func(t *testing.T) {
		const reads = 300
		store, b := storeWith(t, "0123")
		var requests, failures atomic.Int64
		allowance := time.Tick(3 * b.Link().Patience / reads)
		store.Mishap = func(*http.Request) s3test.Mishap {
			requests.Add(1)
			select {
			case <-allowance:
				return nil
			default:
				return refusal
			}
		}
		var readers sync.WaitGroup
		for range reads {
			readers.Go(func() {
				if b.ReadAt(t.Context(), "file", make([]byte, 1), 0) != nil {
					failures.Add(1)
				}
			})
		}
		if readers.Wait(); failures.Load() > 0 || requests.Load() > 10*reads {
			t.Errorf("%d of %d reads have failed, after %d requests", failures.Load(), reads, requests.Load())
		}
	})
}

func TestAnOutageThatLooksLikeThrottlingEndsAllReadsInTime(t *testing.T) {
	useEndpoint(t, nowhere)
	synctest.Test(t, func(t *testing.T) {
		store, b := storeWith(t, "0123")
		always(store, "GetObject", s3test.Refuse(http.StatusServiceUnavailable, ""))
		began := time.Now()
		var readers sync.WaitGroup
		for range 300 {
			readers.Go(func() { _ = b.ReadAt(t.Context(), "file", make([]byte, 1), 0) })
		}
		if readers.Wait(); time.Since(began) > b.Link().Patience+5*time.Second {
			t.Errorf("the reads have ended after %v", time.Since(began))
		}
	})
}
