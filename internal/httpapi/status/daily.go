package status

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// A DailyJob is an export for which storage keeps excerpts.
type DailyJob struct {
	Selectors []string `json:"selectors"`
	Zone      string   `json:"tz"`
	Days      int      `json:"days"`
	// Expires is when they go, unless the job runs again. It is nil for the topology's colocate.
	Expires *time.Time `json:"expires,omitempty"`
}

func dailyJobs(t *topology.Topology) (jobs []DailyJob) {
	for _, j := range t.DailyJobs(time.Now()) {
		job := DailyJob{Zone: cmp.Or(j.Zone, "UTC"), Days: j.Days}
		for _, s := range j.Selectors {
			job.Selectors = append(job.Selectors, s.String())
		}
		if j.Heard != 0 {
			job.Expires = new(j.Expires().UTC())
		}
		jobs = append(jobs, job)
	}
	return jobs
}

func (c *Cluster) dailyJobRows() (rows [][]string) {
	for _, j := range c.DailyJobs {
		rows = append(rows, []string{j.Zone, fmt.Sprint(j.Days), minute(j.Expires), clip(strings.Join(j.Selectors, " "), 80)})
	}
	return rows
}

func (c *Cluster) describeExcerpts() string {
	var bytes, due int64
	for _, n := range c.Nodes {
		if n.Disk != nil {
			bytes, due = bytes+n.Disk.ExcerptBytes, due+int64(n.Disk.ExcerptsDue)
		}
	}
	return fmt.Sprintf("Their excerpts take %s on all replicas together. Still to be written: %d.", size(bytes), due)
}
