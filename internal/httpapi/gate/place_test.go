package gate

import (
	"net/http"
	"testing"
)

func TestAnyRequestToComeAgainKeepsThePlace(t *testing.T) {
	f := newFixture(t, 1<<20)
	for try, want := range []int{http.StatusTooManyRequests, http.StatusOK, http.StatusTooManyRequests} {
		if got := f.post(t, "/twice", nil); got != want {
			t.Errorf("try %d got %d, want %d", try, got, want)
		}
	}
}
