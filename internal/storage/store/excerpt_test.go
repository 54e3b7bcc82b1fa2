package store

import (
	"kestrelgrid.example/sluice/internal/model/daily"
	"kestrelgrid.example/sluice/internal/model/selector"
)

func dailyJob(match, zone string, days int) daily.Job {
	return daily.Job{Read: daily.Read{Selectors: must(selector.Parse(match)), Zone: zone}, Days: days}
}

func expecting(jobs ...daily.Job) func() []daily.Job { return func() []daily.Job { return jobs } }
