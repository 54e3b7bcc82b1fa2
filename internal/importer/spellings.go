package importer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/importer/mapping"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// checkSpellings fails if a header such as Meter would be saved as meter, and the cluster has it as Meter, or the reverse.
func (j *importJob) checkSpellings(ctx context.Context) error {
	if j.Respell {
		return nil
	}
	spellings := slices.SortedFunc(maps.Keys(j.tables.spellings), func(a, b mapping.Spelling) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Label, b.Label))
	})
	const perQuery = 256
	for some := range slices.Chunk(spellings, perQuery) {
		err := j.lookForSpellings(ctx, some)
		if !fault.Is(err, fault.Unauthorized) && !isUnreadable(err) {
			if err != nil {
				return err
			}
			continue
		}
		// Earlier releases saved each header as it is written, so that spelling is too likely to pass over.
		if at := slices.IndexFunc(spellings, func(s mapping.Spelling) bool { return s.IsHeaders }); at >= 0 {
			return j.askAboutSpelling(spellings[at], "the cluster cannot be read to find out whether it has that spelling")
		}
		break
	}
	return nil
}

func (j *importJob) lookForSpellings(ctx context.Context, spellings []mapping.Spelling) error {
	query := fetch.Query{Written: true, Start: series.MinTime, End: series.MaxTime}
	for _, s := range spellings {
		matcher := `!=""`
		if s.Value != "" {
			matcher = "=" + strconv.Quote(s.Value)
		}
		query.Match = append(query.Match, "{"+series.QuoteName(s.Label)+matcher+"}")
	}
	return j.listSaved(ctx, query, func(key series.Key) error {
		at := slices.IndexFunc(spellings, func(s mapping.Spelling) bool {
			return key.Get(s.Label) != nil && (s.Value == "" || string(key.Get(s.Label)) == s.Value)
		})
		return j.askAboutSpelling(spellings[max(at, 0)], fmt.Sprintf("the cluster has that spelling, in %.300v", key))
	})
}

func (j *importJob) askAboutSpelling(s mapping.Spelling, cause string) error {
	return &mapping.Question{
		Reason: fmt.Sprintf("a name would be saved in another letter case than %.60q, and %s", s.Name, cause),
		Choices: []mapping.Choice{
			{Meaning: fmt.Sprintf("in the spelling of %.60q", s.Name), Flags: j.tables.spellings[s]},
			{Meaning: "in the other letter case, beside any series in that spelling", Flags: []string{"--respell"}},
		},
	}
}
