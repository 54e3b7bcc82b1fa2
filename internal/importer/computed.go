package importer

import (
	"fmt"

	"kestrelgrid.example/sluice/internal/importer/mapping"
	"kestrelgrid.example/sluice/internal/model/series"
)

// checkComputed refuses an export of steps, aggregates or a query, unless all its series get a label that they lack.
// Such an export keeps its series' labels, so its values would count beside the samples that they came from.
// computed is the word from its manifest or trailer, and empty for raw samples.
func (j *importJob) checkComputed(name, computed string, keepsSomeSeries bool) error {
	if computed == "" || !keepsSomeSeries || j.AsRaw {
		return nil
	}
	return &mapping.Question{
		Reason: fmt.Sprintf("%s holds computed values (%s), not raw samples; under their own labels they would count "+
			"beside the samples that they came from", name, computed),
		Choices: []mapping.Choice{
			{Meaning: "as series of their own", Flags: []string{"--label", "derived=" + computed}},
			{Meaning: "among the raw samples, in a cluster that lacks the originals", Flags: []string{"--as-raw"}},
		},
	}
}

// addsLabel reports whether some of the labels give a series a value that it lacks. A nil key lacks all.
func addsLabel(labels map[string]string, key series.Key) bool {
	for name, value := range labels {
		if value != "" && string(key.Get(name)) != value {
			return true
		}
	}
	return false
}
