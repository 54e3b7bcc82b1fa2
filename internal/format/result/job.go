package result

import "kestrelgrid.example/sluice/internal/base/fault"

// JobPath takes a form whose field "job" holds a Job.
const JobPath = "/api/v1/export/job"

// DailyPath takes the parameters of a day's export that has ended well, with date_tz, days and name.
const DailyPath = "/api/v1/export/daily"

// MaxJobName limits Job.Name, in bytes.
const MaxJobName = 64

// Rejected is the outcome of a job whose result arrived whole, but failed a guard.
const Rejected = "rejected"

// A Job tells a server how a run of sluice export has ended. Only the client knows: a job
// is many requests to many servers, and can still fail once all of them have succeeded.
type Job struct {
	// Name is the same for all runs of a job that recurs. Others have none.
	Name string `json:"name,omitempty"`
	Out  string `json:"out"`
	// Outcome is the trailer's status, Rejected, or an error's code.
	Outcome string  `json:"outcome"`
	Error   string  `json:"error,omitempty"`
	Series  int64   `json:"series"`
	Samples int64   `json:"samples"`
	Seconds float64 `json:"seconds"`
}

// JobOutcomes lists the values of Job.Outcome.
func JobOutcomes() []string {
	return []string{
		"complete", "partial", Rejected, string(fault.BadRequest), string(fault.Unauthorized), string(fault.MemoryBudget),
		string(fault.ShardUnavailable), string(fault.Unavailable), string(fault.Cancelled), string(fault.Internal),
	}
}
