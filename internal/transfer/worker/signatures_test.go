package worker

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/task"
)

// signSlowly stands in for a driver that polls once a second. Each signature says when it was made.
func signSlowly(t *testing.T, s *signatures) (signed *atomic.Int64) {
	signed = new(atomic.Int64)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Second) {
			var poll task.Poll
			parts, _ := s.unsigned()
			for _, part := range parts {
				poll.Add(s3.Signature{Part: part, URL: time.Now().Format(time.RFC3339Nano)})
			}
			signed.Add(int64(len(parts)))
			s.accept(poll)
			s.accept(poll) // as when its answer was lost
		}
	}()
	t.Cleanup(func() { time.Sleep(time.Second) })
	return signed
}

func TestOnlyFullPartsWithTrailersAreSignedAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const full = 1000
		s := newSignatures(full)
		signed := signSlowly(t, s)
		for _, step := range []struct {
			what  string
			after time.Duration
			part  s3.Digest
			waits bool
		}{
			{"the first part", 0, s3.Digest{Number: 1, Bytes: full}, true},
			{"one that overtakes another", 0, s3.Digest{Number: 3, Bytes: full}, false},
			{"the other", 0, s3.Digest{Number: 2, Bytes: full}, false},
			{"its second try", 0, s3.Digest{Number: 2, Bytes: full}, true},
			{"a part that comes late", freshFor, s3.Digest{Number: 4, Bytes: full}, true},
			{"one with an MD5", 0, s3.Digest{Number: 20, Bytes: full, MD5: "sum"}, true},
			{"a short one", 0, s3.Digest{Number: 20, Bytes: 1}, true},
		} {
			time.Sleep(step.after + time.Second/2)
			asked := time.Now()
			signature, err := s.await(t.Context(), step.part)
			made, _ := time.Parse(time.RFC3339Nano, signature.URL)
			if err != nil || signature.Part != step.part || time.Since(asked) > 0 != step.waits || time.Since(made) >= freshFor {
				t.Errorf("%s waits %v for %+v: %v", step.what, time.Since(asked), signature, err)
			}
			time.Sleep(time.Until(asked.Add(time.Second * 3 / 2)))
		}
		if want := int64(4 + partsAhead + 4); signed.Load() != want {
			t.Errorf("%d parts were signed, want %d", signed.Load(), want)
		}
	})
}
