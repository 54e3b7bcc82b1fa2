package s3_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/s3test"
)

func TestNoPassingAnswerIsBelieved(t *testing.T) {
	useEndpoint(t, nowhere)
	for _, operation := range []string{
		"PutObject", "GetObject", "HeadObject", "DeleteObject", "ListObjectsV2", "CreateMultipartUpload",
		"UploadPart", "CompleteMultipartUpload", "AbortMultipartUpload", "ListMultipartUploads",
	} {
		for name, mishap := range s3test.Passing {
			t.Run(operation+"/"+name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					store := new(s3test.Memory)
					struck := once(store, operation, mishap)
					tour(t, open(t, store), "night/")
					requireEqual(t, "whether the request was made", struck(), true)
				})
			})
		}
	}
}

func TestTheQuirksOfStoresChangeNoResult(t *testing.T) {
	useEndpoint(t, nowhere)
	for _, quirks := range []s3test.Quirks{
		{BareETags: true}, {OpaqueETags: true}, {OneWriteASecond: true}, {ListsUploadsByKey: true},
	} {
		t.Run(fmt.Sprintf("%+v", quirks), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { tour(t, open(t, &s3test.Memory{Quirks: quirks}), "night/") })
		})
	}
}

func TestAStoreThatRefusesATrueConditionIsNamed(t *testing.T) {
	useEndpoint(t, nowhere)
	store := new(s3test.Memory)
	b := open(t, store)
	etag, err := b.Replace(t.Context(), "record", "", []byte("1"))
	must(t, err)
	always(store, "PutObject", s3test.Refuse(http.StatusPreconditionFailed, "PreconditionFailed"))
	_, err = b.Replace(t.Context(), "record", etag, []byte("2"))
	requireFault(t, err, fault.BadRequest, "refuses an If-Match that holds")
}

func requireFault(t *testing.T, err error, code fault.Code, text string) {
	t.Helper()
	if !fault.Is(err, code) || !strings.Contains(err.Error(), text) {
		t.Fatalf("got %v, want %s with %q", err, code, text)
	}
}

// altered returns the mishap that changes the store's answer.
func altered(change func(*httptest.ResponseRecorder)) s3test.Mishap {
	return func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		answer := httptest.NewRecorder()
		store.ServeHTTP(answer, r)
		change(answer)
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		_, _ = answer.Body.WriteTo(w)
	}
}

func flipInETag(bit int) s3test.Mishap {
	return altered(func(answer *httptest.ResponseRecorder) {
		etag := []byte(answer.Header().Get("ETag"))
		etag[bit/8] ^= 1 << (bit % 8)
		answer.Header().Set("ETag", string(etag))
	})
}

func TestAFlippedBitInAPartsETagIsNoticed(t *testing.T) {
	useEndpoint(t, nowhere)
	for bit := range 34 * 8 {
		synctest.Test(t, func(t *testing.T) {
			store := new(s3test.Memory)
			once(store, "UploadPart", flipInETag(bit))
			b := open(t, store)
			must(t, b.Complete(t.Context(), sent(t, b, "file", []byte("samples"))))
		})
	}
}

func TestAnETagThatOnlyResemblesTheMD5IsTakenWhenRepeated(t *testing.T) {
	useEndpoint(t, nowhere)
	store := new(s3test.Memory)
	always(store, "UploadPart", altered(func(answer *httptest.ResponseRecorder) {
		answer.Header().Set("ETag", strings.Trim(answer.Header().Get("ETag"), `"`)+"-1")
	}))
	if u := sent(t, open(t, store), "file", []byte("samples")); !strings.HasSuffix(u.Parts[0].ETag, "-1") {
		t.Errorf("the parts are %v", u.Parts)
	}
}

func TestACompletionThatIsDamagedOnItsWayIsSentAgain(t *testing.T) {
	useEndpoint(t, nowhere)
	for _, before := range []string{"<PartNumber>", "<ETag>&#34;", "</"} {
		store := new(s3test.Memory)
		once(store, "CompleteMultipartUpload", func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			body, _ := io.ReadAll(r.Body)
			body[bytes.Index(body, []byte(before))+len(before)] ^= 2
			r.Body = io.NopCloser(bytes.NewReader(body))
			store.ServeHTTP(w, r)
		})
		b := open(t, store)
		must(t, b.Complete(t.Context(), sent(t, b, "file", []byte("samples"))))
	}
}

func TestAPageThatNamesNoSuccessorIsAskedForAgain(t *testing.T) {
	useEndpoint(t, nowhere)
	store := new(s3test.Memory)
	b := open(t, store)
	const objects = 20
	for i := range objects {
		_, err := b.Replace(t.Context(), fmt.Sprint(i), "", nil)
		must(t, err)
	}
	once(store, "ListObjectsV2", altered(func(answer *httptest.ResponseRecorder) {
		answer.Body = bytes.NewBufferString(strings.ReplaceAll(answer.Body.String(), "NextContinuationToken", "Other"))
	}))
	names, err := b.List(t.Context(), "")
	must(t, err)
	requireEqual(t, "the number of names", len(names), objects)
}

func TestAGatewaysPageIsNotTakenForAFilesBytes(t *testing.T) {
	useEndpoint(t, nowhere)
	store := new(s3test.Memory)
	b := open(t, store)
	must(t, b.Complete(t.Context(), sent(t, b, "file", []byte("samples"))))
	once(store, "GetObject", s3test.Blanks)
	file, err := b.FS(t.Context()).Open("file")
	must(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	must(t, err)
	requireEqual(t, "the file", string(content), "samples")
}

// slow carries a request out after d, unless its sender has given up by then.
func slow(d time.Duration) s3test.Mishap {
	return func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		select {
		case <-time.After(d):
			store.ServeHTTP(w, r)
		case <-r.Context().Done():
		}
	}
}

func TestASlowStoreGetsMoreTime(t *testing.T) {
	useEndpoint(t, nowhere)
	for operation, d := range map[string]time.Duration{
		"UploadPart": 25 * time.Second, "PutObject": 25 * time.Second, "CompleteMultipartUpload": 5 * time.Minute,
	} {
		t.Run(operation, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := new(s3test.Memory)
				always(store, operation, slow(d))
				tour(t, open(t, store), "night/")
			})
		})
	}
}

func TestAStoreThatStaysSilentOrDownIsGivenUp(t *testing.T) {
	useEndpoint(t, nowhere)
	down := s3test.Refuse(http.StatusServiceUnavailable, "ServiceUnavailable")
	for _, c := range []struct {
		operation string
		mishap    s3test.Mishap
		within    time.Duration
	}{
		{"UploadPart", slow(time.Hour), 46 * time.Second},
		{"CompleteMultipartUpload", slow(time.Hour), 16 * time.Minute},
		{"CompleteMultipartUpload", down, 32 * time.Second},
		{"CompleteMultipartUpload", s3test.Empty, 32 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			store, began := new(s3test.Memory), time.Now()
			always(store, c.operation, c.mishap)
			b := open(t, store)
			u, err := send(t, b, "file", []byte("samples"))
			if err == nil {
				err = b.Complete(t.Context(), u)
			}
			requireFault(t, err, fault.Unavailable, "gave up")
			if took := time.Since(began); took > c.within {
				t.Errorf("%s was tried for %v", c.operation, took)
			}
		})
	}
}

func TestNoErrorQuotesASignature(t *testing.T) {
	useEndpoint(t, nowhere)
	for _, quote := range []func(*url.URL) string{
		(*url.URL).String,
		func(u *url.URL) string {
			return url.QueryEscape("X-Amz-Signature=" + u.Query().Get("X-Amz-Signature"))
		},
		func(u *url.URL) string { return "expected " + u.Query().Get("X-Amz-Signature") },
		func(u *url.URL) string { return strings.Repeat("so ", 87) + u.Query().Get("X-Amz-Signature") },
	} {
		store := new(s3test.Memory)
		var signatures []string
		always(store, "UploadPart", func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
			signatures = append(signatures, r.URL.Query().Get("X-Amz-Signature"))
			w.WriteHeader(http.StatusForbidden)
			fmt.Fprintf(w, "<Error><Code>SignatureDoesNotMatch</Code><Message><![CDATA[%s]]></Message></Error>", quote(r.URL))
		})
		_, err := send(t, open(t, store), "file", []byte("samples"))
		requireFault(t, err, fault.Unauthorized, "SignatureDoesNotMatch")
		for _, signature := range signatures {
			if strings.Contains(err.Error(), signature[:16]) {
				t.Errorf("the signature is in %v", err)
			}
		}
	}
}

func TestARefusedHeadNamesItsCause(t *testing.T) {
	useEndpoint(t, nowhere)
	for code, status := range map[string]int{"SignatureDoesNotMatch": http.StatusForbidden, "ExpiredToken": http.StatusBadRequest} {
		b := open(t, &s3test.Memory{Mishap: func(*http.Request) s3test.Mishap { return s3test.Refuse(status, code) }})
		_, err := b.Head(t.Context(), "night")
		requireFault(t, err, fault.Unauthorized, code)
	}
}

func TestAFolderOpensWithRightsOnlyBelowIt(t *testing.T) {
	useEndpoint(t, nowhere)
	b := open(t, &s3test.Memory{Mishap: func(r *http.Request) s3test.Mishap {
		if r.URL.Path == "/lake/night" {
			return s3test.Refuse(http.StatusForbidden, "AccessDenied")
		}
		return nil
	}})
	_, err := b.FS(t.Context()).Open("night")
	requireFault(t, err, fault.Unauthorized, "AccessDenied")
	_, err = b.Replace(t.Context(), "night/record", "", nil)
	must(t, err)
	_, err = b.FS(t.Context()).Open("night")
	must(t, err)
}
