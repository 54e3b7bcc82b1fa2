package s3test

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
)

// A Mishap answers one request in the place of store, which it may ask.
type Mishap func(w http.ResponseWriter, r *http.Request, store http.Handler)

// Passing holds, by name, answers that say nothing about the next try of any request.
var Passing = map[string]Mishap{
	"an empty 200":                   Empty,
	"an empty 200, though it worked": CarriedOut(Empty),
	"a 200 of blanks":                Blanks,
	"half an answer":                 Cut,
	"an error inside a 200":          Refuse(http.StatusOK, "InternalError"),
	"409 OperationAborted":           Refuse(http.StatusConflict, "OperationAborted"),
	"400 ExpiredToken":               Refuse(http.StatusBadRequest, "ExpiredToken"),
	"400 ThrottlingException":        Refuse(http.StatusBadRequest, "ThrottlingException"),
	"403 RequestTimeTooSkewed":       Refuse(http.StatusForbidden, "RequestTimeTooSkewed"),
	"503, though it worked":          CarriedOut(Refuse(http.StatusServiceUnavailable, "SlowDown")),
}

// Empty answers 200 and nothing else.
func Empty(w http.ResponseWriter, r *http.Request, _ http.Handler) { reply(w, r, http.StatusOK, "") }

// Blanks sends only what S3 does to keep a slow request alive, as when a gateway ends that answer early.
func Blanks(w http.ResponseWriter, r *http.Request, _ http.Handler) {
	reply(w, r, http.StatusOK, `<?xml version="1.0" encoding="UTF-8"?>`+"\n    ")
}

// Refuse answers with an error, whose status may be 200.
func Refuse(status int, code string) Mishap {
	return func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		reply(w, r, status, fmt.Sprintf("<Error><Code>%s</Code><Message>refused</Message></Error>", code))
	}
}

// CarriedOut lets the store have the request, and then answers as mishap does.
func CarriedOut(mishap Mishap) Mishap {
	return func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		store.ServeHTTP(httptest.NewRecorder(), r)
		mishap(w, r, store)
	}
}

// Cut passes on the first half of the store's answer, as if that were all.
func Cut(w http.ResponseWriter, r *http.Request, store http.Handler) {
	whole := httptest.NewRecorder()
	store.ServeHTTP(whole, r)
	maps.Copy(w.Header(), whole.Header())
	if r.Method != http.MethodHead {
		w.Header().Del("Content-Length")
	}
	reply(w, r, whole.Code, whole.Body.String()[:whole.Body.Len()/2])
}

func reply(w http.ResponseWriter, r *http.Request, status int, body string) {
	_, _ = io.Copy(io.Discard, r.Body) // or the sender might see only a closed connection
	w.WriteHeader(status)
	if r.Method != http.MethodHead {
		fmt.Fprint(w, body)
	}
}

// Operation returns S3's name for a request, such as CompleteMultipartUpload.
func Operation(r *http.Request) string {
	switch query := r.URL.Query(); {
	case query.Has("uploadId"):
		return map[string]string{
			http.MethodGet: "ListParts", http.MethodPut: "UploadPart",
			http.MethodPost: "CompleteMultipartUpload", http.MethodDelete: "AbortMultipartUpload",
		}[r.Method]
	case query.Has("uploads") && r.Method == http.MethodPost:
		return "CreateMultipartUpload"
	case query.Has("uploads"):
		return "ListMultipartUploads"
	case query.Has("list-type"):
		return "ListObjectsV2"
	}
	return r.Method[:1] + strings.ToLower(r.Method[1:]) + "Object"
}
