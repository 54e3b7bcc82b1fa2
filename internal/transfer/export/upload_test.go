package export

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/export/bucket"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

type handlerTransport struct{ http.Handler }

func (h handlerTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Body == nil {
		r.Body = http.NoBody
	}
	answer := httptest.NewRecorder()
	h.ServeHTTP(answer, r)
	return answer.Result(), nil
}

// A link takes 100 parts a second, which are small here.
func TestAFastUploadMarksOnceASecondAndStaysInReach(t *testing.T) {
	useTestStore(t)
	synctest.Test(t, func(t *testing.T) {
		client, err := fetch.New(fetch.Config{Servers: []string{"http://127.0.0.1:1"}})
		if err != nil {
			t.Fatal(err)
		}
		job := Job{Client: client, Out: "s3://lake/file", Store: handlerTransport{new(s3test.Memory)}}
		b, err := newBucketDestination(t.Context(), job, format{}, "run")
		if err != nil {
			t.Fatal(err)
		}
		defer time.Sleep(2 * windDown)
		part := make([]byte, 16)
		b.buffers = s3.NewBuffers(8, len(part))
		b.partLimit.Store(s3.MaxParts)
		sink, err := b.openObjectSink(stored{})
		if err != nil {
			t.Fatal(err)
		}
		defer sink.close()
		var marks []stored
		for range 2000 {
			time.Sleep(10 * time.Millisecond)
			if err := sink.write(part); err != nil {
				t.Fatal(err)
			}
			if !sink.due(false) {
				continue
			}
			mark, err := sink.mark()()
			if err != nil {
				t.Fatal(err)
			}
			marks = append(marks, mark)
		}
		if len(marks) < 20 || len(marks) > 25 {
			t.Errorf("20 s have %d marks", len(marks))
		}
		for i, mark := range marks[:len(marks)-2] { // a run gets two marks further before it waits for this one
			saved := checkpoint{Lanes: []laneState{{Stored: mark}}}
			saved.skipParts()
			if resumed := saved.Lanes[0].Stored; resumed.NextPart < marks[i+2].NextPart+spareParts/2 {
				t.Errorf("a run goes on at part %d, and its predecessor may reach %d", resumed.NextPart, marks[i+2].NextPart)
			}
		}
	})
}

// One block is many parts, as a batch of CSV with long labels is.
func TestARunSendsNoPartThatItsSuccessorMayUse(t *testing.T) {
	useTestStore(t)
	const partBytes = 16
	job := newJob(t, apitest.Serve(t, apitest.Options{Data: apitest.Generate(1, 1)}), "out.native")
	job.Out, job.Store, job.Resume, job.Notify = "s3://lake/file", handlerTransport{new(s3test.Memory)}, true, func(string) {}
	begin := func() *exportRun {
		r := newRun(job, format{})
		var err error
		if r.bucket, err = r.openBucket(t.Context()); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(r.bucket.cancel)
		r.destination, r.bucket.buffers = r.bucket, s3.NewBuffers(8, partBytes)
		return r
	}
	older := begin()
	sink, err := older.bucket.openObjectSink(stored{})
	if err != nil {
		t.Fatal(err)
	}
	defer sink.close()
	saved := laneState{State: result.State{Tally: series.Tally{Closed: series.Totals{Series: 1, Samples: 1}}}}
	if saved.Stored, err = sink.mark()(); err == nil {
		err = older.save(0, saved, fetch.Origin{Cluster: older.checkpoint.Cluster})
	}
	block := make([]byte, 100*partBytes)
	if err := errors.Join(err, sink.write(block)); err != nil {
		t.Fatal(err)
	}
	first := begin().checkpoint.Lanes[0].Stored.NextPart
	if err := sink.write(block); !errors.Is(err, bucket.ErrTakenOver) || sink.parts.Next() > first {
		t.Errorf("the newer run begins with part %d, and the older has sent up to %d: %v", first, sink.parts.Next()-1, err)
	}
}
