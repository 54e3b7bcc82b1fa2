package sink_test

import (
	"net/http/httptest"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/dev/sink"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// start returns the client of a new sink.
func start(t *testing.T) *s3.Bucket {
	server := httptest.NewServer(sink.New())
	t.Cleanup(server.Close)
	for _, variable := range s3test.Environment(server.URL) {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	b, err := s3.Open(t.Context(), sink.Bucket, s3.Link{})
	must(t, err)
	return b
}

func TestOneSinkCompletesAnUploadWhosePartsWentToAnother(t *testing.T) {
	const size = s3.MinPartBytes + 1
	drivers, workers := start(t), start(t)
	u, err := drivers.Begin(t.Context(), "night/file")
	must(t, err)
	link := workers.Link()
	if link.Trailers = drivers.ChecksTrailers(t.Context(), u.Key); !link.Trailers {
		t.Error("the sink takes a damaged part")
	}
	w := s3.NewWriter(t.Context(), link, workers.Signer(u), s3.NewBuffers(2, s3.MinPartBytes), 1)
	defer w.Discard()
	_, err = w.Write(make([]byte, size))
	must(t, err)
	u.Parts, err = w.Finish()
	must(t, err)
	must(t, drivers.Check(t.Context(), u))
	must(t, drivers.Complete(t.Context(), u))
	if object, err := drivers.Head(t.Context(), u.Key); err != nil || object.Size != size || object.Token != u.Token {
		t.Errorf("the object is %+v: %v", object, err)
	}
}
