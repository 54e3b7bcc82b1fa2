package check

import (
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/record"
)

// A fullServer has room for a few exports, and queues the rest by their first arrival, or else by their latest.
type fullServer struct {
	keepsPlaces bool

	mu       sync.Mutex
	free     int
	arrivals []string
	waiting  map[string]chan struct{}
}

func (s *fullServer) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	query := string(body)
	select {
	case <-s.join(query):
		return &http.Response{StatusCode: http.StatusOK, Body: room{s}}, nil
	case <-time.After(queueTime):
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.waiting, query)
		return &http.Response{StatusCode: http.StatusTooManyRequests, Body: http.NoBody}, nil
	}
}

func (s *fullServer) join(query string) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.keepsPlaces {
		s.arrivals = slices.DeleteFunc(s.arrivals, func(q string) bool { return q == query })
	}
	turn := make(chan struct{})
	s.arrivals, s.waiting[query] = append(s.arrivals, query), turn
	s.admit()
	return turn
}

func (s *fullServer) admit() {
	for _, query := range s.arrivals {
		if turn, waits := s.waiting[query]; waits && s.free > 0 {
			s.free--
			delete(s.waiting, query)
			close(turn)
		}
	}
}

// A room is the body of an export that is being served.
type room struct{ *fullServer }

func (room) Read([]byte) (int, error) { return 0, io.EOF }

func (r room) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.free++
	r.admit()
	return nil
}

func TestLostPlace(t *testing.T) {
	for _, keepsPlaces := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c := checkerOf(&fullServer{keepsPlaces: keepsPlaces, free: 5, waiting: map[string]chan struct{}{}})
			c.checkPlace(t.Context(), c.servers[0], c.endless())
			if v := c.tally.Verdict(record.Fair); v.Checks != 1 || (v.Violations == 0) != keepsPlaces {
				t.Errorf("where the server keeps places: %t, the verdict is %+v", keepsPlaces, v)
			}
		})
	}
}
