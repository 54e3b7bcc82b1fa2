package token

import (
	"bytes"
	"slices"

	"kestrelgrid.example/sluice/internal/model/series"
)

// A Part is one of a job's queries or tasks.
type Part struct {
	Kind PartKind
	// It reads the series beyond After, up to Through. An empty key sets no bound.
	After, Through series.Key
}

// A PartKind says how much a Part reads of its series.
type PartKind int

const (
	// Full reads them all.
	Full PartKind = iota
	// Light reads one shard, a sample of the series, or only totals.
	Light
	// Task runs on a worker, which admits as many as it has memory for.
	Task
)

// Clients name their own jobs, so a place holds no more than one command runs at once.
const (
	// An export has up to 64 ranges and some surveys, or 256 tasks.
	placeQueries, placeTasks = 80, 256
	// Three full reads may cover a series: an export's first request, the range that has taken over from it,
	// and that range's next attempt. A backup makes 16 light ones, and their next attempts.
	fullWeight, lightWeight, placeWeight = 12, 1, 3 * fullWeight
)

// A jobPlace has those parts of a job that count as one large query.
type jobPlace struct{ queries, tasks []*Part }

// add reports whether there was room.
func (p *jobPlace) add(part *Part) bool {
	if part.Kind == Task {
		p.tasks = append(p.tasks, part)
	} else {
		p.queries = append(p.queries, part)
	}
	fits := len(p.tasks) <= placeTasks && len(p.queries) <= placeQueries &&
		!slices.ContainsFunc(p.queries, func(q *Part) bool { return p.weightBeyond(q.After) > placeWeight })
	if !fits {
		p.remove(part)
	}
	return fits
}

func (p *jobPlace) remove(part *Part) {
	is := func(other *Part) bool { return other == part }
	p.queries, p.tasks = slices.DeleteFunc(p.queries, is), slices.DeleteFunc(p.tasks, is)
}

func (p *jobPlace) isEmpty() bool { return len(p.queries)+len(p.tasks) == 0 }

// weightBeyond returns that of the queries which read the series just after key.
func (p *jobPlace) weightBeyond(key series.Key) (weight int) {
	for _, q := range p.queries {
		switch {
		case bytes.Compare(key, q.After) < 0 || len(q.Through) > 0 && bytes.Compare(key, q.Through) >= 0:
		case q.Kind == Light:
			weight += lightWeight
		default:
			weight += fullWeight
		}
	}
	return weight
}
