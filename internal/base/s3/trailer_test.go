package s3_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/dev/s3test"
)

func begin(t *testing.T, b *s3.Bucket, key string) s3.Upload {
	u, err := b.Begin(t.Context(), key)
	must(t, err)
	return u
}

func TestTrailersAreUsedOnlyIfADamagedPartIsRefused(t *testing.T) {
	useEndpoint(t, nowhere)
	checks := func(store *s3test.Memory) (does bool) {
		synctest.Test(t, func(t *testing.T) {
			b, began := open(t, store), time.Now()
			does = b.ChecksTrailers(t.Context(), "file")
			requireEqual(t, "the uploads that are left", len(store.UploadIDs()), 0)
			requireEqual(t, "whether the probe was short", time.Since(began) <= 2*time.Second, true)
		})
		return does
	}
	requireEqual(t, "a strict store", checks(new(s3test.Memory)), true)

	mishaps := map[string]s3test.Mishap{
		"silence": slow(time.Hour), "501": s3test.Refuse(http.StatusNotImplemented, "NotImplemented"),
		"403": s3test.Refuse(http.StatusForbidden, "SignatureDoesNotMatch"),
	}
	maps.Copy(mishaps, s3test.Passing)
	for name, mishap := range mishaps {
		for struck := range 3 { // the sound part, the damaged one, or none
			store, parts := &s3test.Memory{Quirks: s3test.Quirks{IgnoresTrailers: true}}, 0
			store.Mishap = func(r *http.Request) s3test.Mishap {
				if s3test.Operation(r) == "UploadPart" {
					if parts++; parts == struck+1 {
						return mishap
					}
				}
				return nil
			}
			requireEqual(t, fmt.Sprintf("a lax store with %s for part %d", name, struck), checks(store), false)
		}
	}
	store := new(s3test.Memory)
	always(store, "UploadPart", s3test.Refuse(http.StatusBadRequest, "InvalidDigest"))
	requireEqual(t, "a store that takes every trailer for damage", checks(store), false)
}

// A flipper is a proxy that damages the first tries of each part, each at another place.
type flipper struct {
	store  http.RoundTripper
	places func(length int) []int
	tries  int
}

func (f *flipper) RoundTrip(r *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, err
	}
	if places := f.places(len(body)); f.tries < len(places) {
		body[places[f.tries]] ^= 1
	}
	f.tries++
	r = r.Clone(r.Context())
	r.Body = io.NopCloser(bytes.NewReader(body))
	return f.store.RoundTrip(r)
}

// requireTrailersAreEnforced shows that what the probe finds with a small part holds for real ones.
func requireTrailersAreEnforced(t *testing.T, b *s3.Bucket) {
	const framingBefore, framingAfter = len("800000\r\n"), len("\r\n0\r\nx-amz-checksum-crc32c:AAAAAA==\r\n\r\n")
	for _, size := range []int{100, s3.MinPartBytes, s3.PartBytes} {
		u, content := begin(t, b, "trailed"), make([]byte, size)
		_, _ = rand.Read(content) // never fails
		proxy := &flipper{store: b.Link().Transport, places: func(length int) []int {
			return []int{framingBefore, length / 2, length - framingAfter - 1}
		}}
		link := b.Link()
		link.Transport, link.Trailers = proxy, b.ChecksTrailers(t.Context(), u.Key)
		requireEqual(t, "whether the store checks trailers", link.Trailers, true)

		w := s3.NewWriter(t.Context(), link, b.Signer(u), s3.NewBuffers(1, size), 1)
		_, err := w.Write(content)
		must(t, err)
		u.Parts, err = w.Finish()
		must(t, err)
		requireEqual(t, "the number of tries", proxy.tries, 4)
		must(t, b.Check(t.Context(), u))
		must(t, b.Complete(t.Context(), u))
		stored, err := fs.ReadFile(b.FS(t.Context()), u.Key)
		must(t, err)
		requireEqual(t, "whether the file is whole", bytes.Equal(stored, content), true)
	}
}

func TestAFlippedBitInAnETagThatNoMD5ConfirmsIsMended(t *testing.T) {
	useEndpoint(t, nowhere)
	for bit := range 34 * 8 {
		synctest.Test(t, func(t *testing.T) {
			store := new(s3test.Memory)
			once(store, "UploadPart", flipInETag(bit))
			b := open(t, store)
			link := b.Link()
			link.Trailers = true
			u, err := fill(t, b, link, begin(t, b, "file"), []byte("samples"))
			must(t, err)
			must(t, b.Check(t.Context(), u))
			must(t, b.Complete(t.Context(), u))
		})
	}
}

// A signature with a trailer is for any bytes of its length, so the ETag must tell them apart.
func TestAPartThatWasReplacedIsNotCompleted(t *testing.T) {
	useEndpoint(t, nowhere)
	b := open(t, new(s3test.Memory))
	link := b.Link()
	link.Trailers = true
	u, err := fill(t, b, link, begin(t, b, "file"), []byte("samples"))
	must(t, err)
	_, err = fill(t, b, link, u, []byte("changed"))
	must(t, err)
	requireLost(t, "checking", b.Check(t.Context(), u))
	requireLost(t, "completing", b.Complete(t.Context(), u))
}

func TestTheProbeForAStoreThatWantsAllPartsLeavesNothing(t *testing.T) {
	useEndpoint(t, nowhere)
	for _, quirks := range []s3test.Quirks{{}, {TakesSmallParts: true}, {WantsAllParts: true}, {WantsAllParts: true, TakesSmallParts: true}} {
		synctest.Test(t, func(t *testing.T) {
			store := &s3test.Memory{Quirks: quirks}
			wants, err := open(t, store).WantsAllParts(t.Context(), "file")
			must(t, err)
			requireEqual(t, fmt.Sprintf("the answer for %+v", quirks), wants, quirks.WantsAllParts)
			requireEqual(t, "the objects and uploads that are left", len(store.Objects())+len(store.UploadIDs()), 0)
		})
	}
}
