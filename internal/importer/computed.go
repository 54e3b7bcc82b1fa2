package importer

import (
	"cmp"
	"fmt"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/importer/mapping"
	"kestrelgrid.example/sluice/internal/model/series"
)

// checkComputed refuses an export of steps, aggregates or a query, unless all its series get a label that they lack.
// Such an export keeps its series' labels, so its values would count beside the samples that they came from.
// computed is the word that it records, and empty for raw samples.
func (j *importJob) checkComputed(name, computed string, keepsSomeSeries bool) error {
	if computed == "" || !keepsSomeSeries || j.AsRaw {
		return nil
	}
	return &mapping.Question{
		Reason: fmt.Sprintf("%s holds computed values (%.40s), not raw samples; under their own labels they would count "+
			"beside the samples that they came from", name, computed),
		Choices: []mapping.Choice{
			{Meaning: "as series of their own", Flags: []string{"--label", "derived=" + computed}},
			{Meaning: "among the raw samples, in a cluster that lacks the originals", Flags: []string{"--as-raw"}},
		},
	}
}

// isBareCSV reports whether r is a CSV export without its manifest. Nothing in it says whether its values are raw samples.
func isBareCSV(r *files.Reader) bool { return r.IsCSV() && r.Exported() && r.Manifest == nil }

// checkTable is checkComputed for an input that is read by its columns.
func (j *importJob) checkTable(in *input, r *files.Reader, keepsSomeSeries bool) error {
	if isBareCSV(r) && keepsSomeSeries && !j.AsRaw {
		return j.askAboutBareCSV(r.Name + " is a CSV export without its manifest, so nothing shows whether it has raw samples, " +
			"or steps, aggregates or a query's values, which would count beside them")
	}
	return j.checkComputed(r.Name, cmp.Or(in.computed, r.Computed()), keepsSomeSeries)
}

// askAboutBareCSV is askAboutUnmarked for an export that cannot be verified either.
func (j *importJob) askAboutBareCSV(reason string) error {
	q := askAboutUnmarked(reason)
	for i := range q.Choices {
		if !j.Unchecked {
			q.Choices[i] = mapping.Choice{Meaning: "unverified", Flags: []string{"--unchecked"}}.And(q.Choices[i])
		}
	}
	return q
}

// askAboutUnmarked is for an export that does not say whether its values are computed.
func askAboutUnmarked(reason string) *mapping.Question {
	return &mapping.Question{Reason: reason, Choices: []mapping.Choice{
		{Meaning: "it has raw samples", Flags: []string{"--as-raw"}},
		{Meaning: "it has computed values, which get series of their own", Flags: []string{"--label", "derived=computed"}},
	}}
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
