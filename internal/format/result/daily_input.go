package result

import (
	"maps"

	"kestrelgrid.example/sluice/internal/model/stream"
)

// DailyInputPath takes an export's parameters with its cutoff, and answers with a DailyAnswer.
const DailyInputPath = "/api/v1/export/tally/days"

// A DailyAnswer is the body of that answer.
type DailyAnswer struct {
	Days DailyInput `json:"days"`
}

// A DailyInput tells what retention has since taken from a result's input, and whether the rest has changed.
//
// Its keys are the midnights, in UTC, that begin the days of which any sample is read. The day of the first
// step stands for the later ones too. A day whose samples are unknown has a tally of nothing.
// The whole is nil if it is unknown, and empty if nothing is read.
type DailyInput map[int64]stream.Tally

// MayReadBefore reports whether the result may rest on a sample from before a cutoff.
func (d DailyInput) MayReadBefore(cutoff int64) bool { return d == nil || len(d.from(cutoff)) < len(d) }

// Remains reports whether now, which was read from a later cutoff, has just what that leaves of d.
func (d DailyInput) Remains(now DailyInput, cutoff int64) bool {
	return d != nil && now != nil && maps.EqualFunc(d.from(cutoff), now, func(a, b stream.Tally) bool { return a == b && a.Samples > 0 })
}

func (d DailyInput) from(cutoff int64) DailyInput {
	rest := maps.Clone(d)
	maps.DeleteFunc(rest, func(day int64, _ stream.Tally) bool { return day < cutoff })
	return rest
}

// Until returns the input of a result that was read between d and a later answer.
func (d DailyInput) Until(later DailyInput) DailyInput {
	if d == nil || later == nil {
		return nil
	}
	both := maps.Clone(d)
	maps.Copy(both, later)
	for day := range both {
		if d[day] != later[day] {
			both[day] = stream.Tally{}
		}
	}
	return both
}
