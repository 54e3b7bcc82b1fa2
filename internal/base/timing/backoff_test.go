package timing

import (
	"testing"
	"time"
)

func TestABackoffDoublesUpToItsLimitAndStartsOver(t *testing.T) {
	backoff := Backoff{Min: 3, Max: 20}
	for range 2 {
		for try, want := range []time.Duration{3, 6, 12, 20, 20} {
			if got := backoff.Next(); got != want {
				t.Errorf("pause %d is %v, want %v", try, got, want)
			}
		}
		backoff.Reset()
	}
}
