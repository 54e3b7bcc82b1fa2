package node

import (
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/token"
)

const (
	// refusalLogPeriod is the least time between two log lines about writes with the same status.
	refusalLogPeriod = 10 * time.Second
	// reasonBytes is how much of an answer such a line quotes.
	reasonBytes = 1 << 10
)

// A refusalLog counts and logs the writes that were not saved in full. Most senders
// drop a batch that gets a 4xx, and only their own logs would show it.
type refusalLog struct {
	log     *slog.Logger
	refused *prometheus.CounterVec

	mu       sync.Mutex
	logged   map[int]time.Time // by status
	unlogged map[int]int
}

func newRefusalLog(log *slog.Logger, metrics prometheus.Registerer) *refusalLog {
	l := &refusalLog{log: log, logged: make(map[int]time.Time), unlogged: make(map[int]int)}
	l.refused = promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "sluice_refused_writes_total", Help: "Write requests that were not saved in full, by HTTP status.",
	}, []string{"code"})
	for _, code := range []string{"400", "401", "413", "415", "503"} {
		l.refused.WithLabelValues(code) // an alert cannot see the first increase of a new series
	}
	return l
}

// note records the answer to a write, if that was a refusal. One that only names the epoch is none.
func (l *refusalLog) note(r *http.Request, answer *recordedAnswer) {
	if answer.status < http.StatusBadRequest || answer.status == http.StatusPreconditionRequired || answer.Header().Get(writeproto.EpochHeader) != "" {
		return
	}
	l.refused.WithLabelValues(strconv.Itoa(answer.status)).Inc()
	if unlogged, due := l.due(answer.status); due {
		l.log.Warn("write refused", "status", answer.status, "client", r.RemoteAddr, "token", token.NameOf(r.Context()),
			"reason", strings.TrimSpace(string(answer.body)), "others_since_last_line", unlogged)
	}
}

func (l *refusalLog) due(status int) (unlogged int, due bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.logged[status]) < refusalLogPeriod {
		l.unlogged[status]++
		return 0, false
	}
	unlogged = l.unlogged[status]
	l.logged[status], l.unlogged[status] = time.Now(), 0
	return unlogged, true
}

// A recordedAnswer keeps a response's status and the start of its body.
type recordedAnswer struct {
	http.ResponseWriter
	status int
	body   []byte
}

func (a *recordedAnswer) WriteHeader(status int) {
	a.status = status
	a.ResponseWriter.WriteHeader(status)
}

func (a *recordedAnswer) Write(p []byte) (int, error) {
	a.body = append(a.body, p[:min(len(p), reasonBytes-len(a.body))]...)
	return a.ResponseWriter.Write(p)
}

// Unwrap serves http.ResponseController.
func (a *recordedAnswer) Unwrap() http.ResponseWriter { return a.ResponseWriter }
