package s3_test

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/dev/s3test"
)

func TestOnlyFourCodesMeanThatAnUploadIsLost(t *testing.T) {
	useEndpoint(t, nowhere)
	for code, lost := range map[string]bool{
		"NoSuchUpload": true, "InvalidPart": true, "InvalidPartOrder": true, "EntityTooSmall": true,
		"OperationAborted": false, "ExpiredToken": false, "MalformedXML": false, "AccessDenied": false,
		"NoSuchKey": false, "NoSuchBucket": false, "InternalError": false, "": false,
	} {
		for _, status := range []int{http.StatusOK, http.StatusBadRequest, http.StatusNotFound, http.StatusInternalServerError} {
			synctest.Test(t, func(t *testing.T) {
				store := new(s3test.Memory)
				always(store, "CompleteMultipartUpload", s3test.Refuse(status, code))
				b := open(t, store)
				err := b.Complete(t.Context(), sent(t, b, "file", []byte("samples")))
				if err == nil || errors.Is(err, s3.ErrUploadLost) != lost {
					t.Errorf("%d %s gives %v", status, code, err)
				}
			})
		}
	}
}

func TestCheckBelievesNoPassingAnswer(t *testing.T) {
	useEndpoint(t, nowhere)
	for name, mishap := range s3test.Passing {
		t.Run(name, func(t *testing.T) {
			store := new(s3test.Memory)
			struck, b := once(store, "ListParts", mishap), open(t, store)
			must(t, b.Check(t.Context(), sent(t, b, "file", []byte("samples"))))
			requireEqual(t, "whether the request was made", struck(), true)
		})
	}
}

func TestAStoreThatListsNoPartsPassesCheck(t *testing.T) {
	useEndpoint(t, nowhere)
	for code, status := range map[string]int{"NotImplemented": http.StatusNotImplemented, "AccessDenied": http.StatusForbidden} {
		store := new(s3test.Memory)
		always(store, "ListParts", s3test.Refuse(status, code))
		b := open(t, store)
		must(t, b.Check(t.Context(), sent(t, b, "file", []byte("samples"))))
	}
}

// The store in memory runs beside the real ones, so that it is known to agree with them.
func TestEachStore(t *testing.T) {
	long.Only(t)
	check := func(t *testing.T, b *s3.Bucket) {
		tour(t, b, "a night+/ü/")
		requireTrailersAreEnforced(t, b)
		wantsAll, err := b.WantsAllParts(t.Context(), "large")
		must(t, err)
		requireEqual(t, "whether the store wants all parts", wantsAll, false)
		u := sent(t, b, "large", make([]byte, 8*s3.MinPartBytes)) // more than a page of the store in memory
		must(t, b.Check(t.Context(), u))
		other := u
		other.Parts = []s3.Part{{Number: 1, ETag: `"00000000000000000000000000000000"`}}
		requireLost(t, "checking with a wrong part", b.Check(t.Context(), other))
		requireLost(t, "completing with a wrong part", b.Complete(t.Context(), other))
		must(t, b.Abort(t.Context(), u))
		requireLost(t, "checking after an abort", b.Check(t.Context(), u))
		requireLost(t, "completing after an abort", b.Complete(t.Context(), u))
	}
	t.Run("memory", func(t *testing.T) {
		useEndpoint(t, nowhere)
		check(t, open(t, new(s3test.Memory)))
	})
	for _, program := range []string{s3test.MinIO, s3test.Seaweed} {
		t.Run(program, func(t *testing.T) {
			if long.Short() {
				t.Skip("it starts a store")
			}
			store, err := s3test.Start(e2e.Tool(t, program))
			must(t, err)
			defer func() { must(t, store.Close()) }()
			useEndpoint(t, store.URL)
			b, err := s3.Open(t.Context(), s3test.Bucket, s3.Link{})
			must(t, err)
			check(t, b)
		})
	}
}

func requireLost(t *testing.T, what string, err error) {
	t.Helper()
	if !errors.Is(err, s3.ErrUploadLost) {
		t.Errorf("%s gives %v", what, err)
	}
}
