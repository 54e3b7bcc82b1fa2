package export

import (
	"net/http"
	"strconv"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/model/daily"
)

// serveDaily hears that a client has exported a day, and may be back for the next.
func (s *server) serveDaily(w http.ResponseWriter, _ *http.Request, form *params.Form, q question) error {
	days, err := strconv.Atoi(form.Get("days"))
	if err != nil || days < 1 {
		return fault.New(fault.BadRequest, "days must be a number from 1 on")
	}
	day, err := daily.DayAround(q.req.Start+(q.req.End-q.req.Start)/2, form.Get("date_tz"))
	if err != nil {
		return fault.New(fault.BadRequest, "date_tz: %.200v", err)
	}
	isNamed := form.Get("name") != ""
	if err := form.RefuseUnread(); err != nil {
		return err
	}
	var jobs []daily.Job
	for _, r := range tallyReads(q.req, q.plan) {
		if read, ok := day.Read(r.Selectors, r.Start, r.End); ok && len(jobs) < daily.MaxServed {
			jobs = append(jobs, daily.Job{Read: read, Days: min(days, daily.MaxDays), Recurs: isNamed, Heard: time.Now().UnixMilli()})
		}
	}
	if s.OnDaily != nil && len(jobs) > 0 {
		s.OnDaily(jobs)
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}
