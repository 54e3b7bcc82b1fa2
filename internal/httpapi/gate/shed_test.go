package gate

import (
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/sluice/internal/base/shed"
)

// A scriptedHeap is short of memory while it is told to be.
type scriptedHeap struct{ isShort atomic.Bool }

func (h *scriptedHeap) Collect() {}

func (h *scriptedHeap) Usage() shed.Usage {
	if h.isShort.Load() {
		return shed.Usage{Live: 99, Total: 99, Limit: 100, Cap: 120}
	}
	return shed.Usage{Limit: 100, Cap: 120}
}

// The handlers of /bulk and /brief-bulk have no deadline, and never look at their context.
func TestNearTheCapReadersAreShedAndWritersAreNot(t *testing.T) {
	t.Parallel()
	heap := new(scriptedHeap)
	guard := shed.NewGuard(shed.Config{Heap: heap, EmptyCaches: func() {}, Log: slog.New(slog.DiscardHandler)})
	f := newGuardedFixture(t, 64<<20, guard)
	f.dial(t, "GET /bulk HTTP/1.1\r\nHost: x\r\n\r\n")
	f.dial(t, "GET /brief-bulk HTTP/1.1\r\nHost: x\r\n\r\n")
	waiter := f.dial(t, "GET /wait HTTP/1.1\r\nHost: x\r\n\r\n")
	writer := f.dial(t, "POST /write HTTP/1.1\r\nHost: x\r\n\r\n")
	await(t, "the requests for data are being served", func() bool { return f.displaced.Load() == 3*kernelBytes && f.Open() == 4 })

	heap.isShort.Store(true)
	guard.Check()
	await(t, "the readers are gone", func() bool { return f.displaced.Load() == kernelBytes && f.Open() <= 2 })
	response, err := http.ReadResponse(waiter, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if answer, _ := io.ReadAll(response.Body); !strings.Contains(string(answer), "close to its memory cap") {
		t.Errorf("a reader that can be told gets %q", answer)
	}
	for path, want := range map[string]int{"/read": http.StatusTooManyRequests, "/save": http.StatusOK, "/probe": http.StatusOK} {
		if got := f.post(t, path, nil); got != want {
			t.Errorf("%s gets %d, and not %d", path, got, want)
		}
	}
	f.release()
	if line, _ := writer.ReadString('\n'); !strings.Contains(line, "200") {
		t.Errorf("the write that was under way gets %q", line)
	}

	heap.isShort.Store(false)
	await(t, "readers are served again", func() bool { return f.post(t, "/read", nil) == http.StatusOK })
}
