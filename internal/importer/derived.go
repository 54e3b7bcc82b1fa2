package importer

import (
	"fmt"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/importer/mapping"
	"kestrelgrid.example/sluice/internal/model/series"
)

// derivation returns a word for how an export's values were computed, or "" if they are raw samples or nothing tells.
// Such an export keeps its series' labels, so its values would count beside the samples that they came from.
func derivation(m *files.Manifest) string {
	switch {
	case m == nil:
		return ""
	case m.Query.PromQL != "":
		return "query"
	case m.Query.Agg != "":
		return m.Query.Agg
	case m.Query.Step != 0:
		return "steps"
	}
	return ""
}

// derivedCheck returns a function that refuses each series of a derived export to which no flag gives another label.
func (j *importJob) derivedCheck(in *input) func(series.Key) error {
	if in.derived == "" {
		return nil
	}
	return func(key series.Key) error {
		for name, value := range j.Mapping.Labels {
			if value != "" && string(key.Get(name)) != value {
				return nil
			}
		}
		return askAboutDerived(in)
	}
}

func (j *importJob) setsLabel() bool {
	for _, value := range j.Mapping.Labels {
		if value != "" {
			return true
		}
	}
	return false
}

func askAboutDerived(in *input) error {
	return &mapping.Question{
		Reason: fmt.Sprintf("it holds computed values (%s), not raw samples; under their own labels they would count "+
			"beside the samples that they came from", in.derived),
		Choices: []mapping.Choice{
			{Meaning: "as series of their own", Flags: []string{"--label", "derived=" + in.derived}},
			{Meaning: "among the raw samples, in a cluster that lacks the originals", Flags: []string{"--as-raw"}},
		},
	}
}
