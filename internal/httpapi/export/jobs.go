package export

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/model/token"
)

// LastSuccessMetric is the gauge whose one label is the name of a job.
const LastSuccessMetric = "sluice_export_job_last_success_timestamp_seconds"

// maxJobNames is how many named jobs a server shows. Beyond that, it forgets the oldest of the token that has the most.
const maxJobNames = 256

// jobMetrics count the jobs that clients report.
type jobMetrics struct {
	ended       *prometheus.CounterVec
	lastSuccess *prometheus.GaugeVec

	mu    sync.Mutex
	names []reportedName // the latest last
}

type reportedName struct{ name, token string }

func newJobMetrics(registerer prometheus.Registerer) *jobMetrics {
	factory := promauto.With(registerer)
	m := &jobMetrics{
		ended: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "sluice_export_jobs_total",
			Help: "Runs of sluice export that have reported their end, by outcome: complete, partial, rejected, or an error's code.",
		}, []string{"outcome"}),
		lastSuccess: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: LastSuccessMetric,
			Help: "When a job of this --name last reported a complete export to this server, or 0 if it has only failed.",
		}, []string{"name"}),
	}
	for _, outcome := range result.JobOutcomes() {
		m.ended.WithLabelValues(outcome)
	}
	m.lastSuccess.WithLabelValues("")
	return m
}

func (m *jobMetrics) add(job result.Job, token string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ended.WithLabelValues(job.Outcome).Inc()
	if lastSuccess := m.lastSuccess.WithLabelValues(job.Name); job.Outcome == "complete" {
		lastSuccess.SetToCurrentTime()
	}
	m.names = slices.DeleteFunc(m.names, func(r reportedName) bool { return r.name == job.Name })
	if m.names = append(m.names, reportedName{job.Name, token}); len(m.names) > maxJobNames {
		m.forgetOne()
	}
}

func (m *jobMetrics) forgetOne() {
	counts := map[string]int{}
	for _, r := range m.names {
		counts[r.token]++
	}
	gone := slices.MaxFunc(m.names, func(a, b reportedName) int { return counts[a.token] - counts[b.token] })
	m.lastSuccess.DeleteLabelValues(gone.name)
	m.names = slices.DeleteFunc(m.names, func(r reportedName) bool { return r == gone })
}

// serveJob logs and counts a job that has ended. If its name is not its sender's to report, it counts as a job without a name, and the sender is told.
func (s *server) serveJob(w http.ResponseWriter, r *http.Request) error {
	form, err := params.Read(w, r, s.Ledger)
	if err != nil {
		return err
	}
	text := form.Get("job")
	if err := form.AllowScope().RefuseUnread(); err != nil {
		return err
	}
	var job result.Job
	switch err := json.Unmarshal([]byte(text), &job); {
	case err != nil:
		return fault.New(fault.BadRequest, "job: %.200v", err)
	case !slices.Contains(result.JobOutcomes(), job.Outcome):
		return fault.New(fault.BadRequest, "%.64q is no outcome of a job", job.Outcome)
	case len(job.Name) > result.MaxJobName:
		return fault.New(fault.BadRequest, "the job's name has %d bytes; the limit is %d", len(job.Name), result.MaxJobName)
	}
	counted, refusal := job, s.Tokens.CheckJob(token.SenderOf(r.Context()).Account, job.Name)
	if refusal != nil {
		counted.Name = ""
	}
	s.jobs.add(counted, token.NameOf(r.Context()))
	detail := []any{"series", job.Series, "samples", job.Samples}
	if job.Error != "" {
		detail = []any{"error", fmt.Sprintf("%.1000s", job.Error)}
	}
	if refusal != nil {
		detail = append(detail, "name_refused", refusal)
	}
	s.Log.Info("export job", append([]any{
		"outcome", job.Outcome, "name", job.Name, "client", r.RemoteAddr, "token", token.NameOf(r.Context()), "out", fmt.Sprintf("%.300s", job.Out),
		"seconds", job.Seconds,
	}, detail...)...)
	if refusal == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return refusal
}
