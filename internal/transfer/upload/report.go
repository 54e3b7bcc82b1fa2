package upload

import (
	"bytes"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A Report says what an import did, whether or not it failed.
type Report struct {
	// Saved counts the samples that the cluster confirmed.
	Saved int64
	// Unconfirmed counts those that got no answer, which may or may not be saved.
	Unconfirmed int64
	// Expired counts those that the cluster skipped for being older than Cutoff, in milliseconds.
	Expired, Cutoff int64
	// Superseded counts those of a backup for which a later one decides.
	Superseded int64
	Skipped
	// Partial says that some export lacks shards.
	Partial bool
}

// addAnswers adds what the cluster said in other.
func (r *Report) addAnswers(other Report) {
	r.Saved += other.Saved
	r.Unconfirmed += other.Unconfirmed
	r.Expired += other.Expired
	r.Cutoff = max(r.Cutoff, other.Cutoff)
}

// Skipped counts what the input has that is no sample.
type Skipped struct {
	// Absent counts empty cells, Untimed rows without a time, and Duplicates the
	// values after the first for one series and time.
	Absent, Untimed, Duplicates int64
}

// previewSeries is how many series a Preview shows.
const previewSeries = 10

// A Preview describes what an import would save.
type Preview struct {
	// A series counts once for all tables together, and once for each export that has it.
	Series, Samples  int64
	MinTime, MaxTime int64
	// First has the first sample of each of the first series.
	First []FirstSample

	key series.Key
}

// A FirstSample is the oldest of its series.
type FirstSample struct {
	Key   series.Key
	Time  int64
	Value float64
}

func (p *Preview) add(key series.Key, samples chunk.Samples) error {
	if p.Samples == 0 {
		p.MinTime, p.MaxTime = series.MaxTime, series.MinTime
	}
	if !bytes.Equal(key, p.key) {
		p.key = append(p.key[:0], key...)
		p.Series++
		if len(p.First) < previewSeries {
			p.First = append(p.First, FirstSample{bytes.Clone(key), samples.Times[0], samples.Values[0]})
		}
	}
	p.Samples += int64(samples.Len())
	p.MinTime = min(p.MinTime, samples.Times[0])
	p.MaxTime = max(p.MaxTime, samples.Times[samples.Len()-1])
	return nil
}
