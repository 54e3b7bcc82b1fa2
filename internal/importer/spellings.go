package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/importer/mapping"
	"kestrelgrid.example/sluice/internal/model/selector"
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
	perQuery := 256
	for perQuery > 1 && j.view.fillsQuery(selector.Size{Selectors: perQuery, Matchers: perQuery, Bytes: 64 * perQuery}) {
		perQuery /= 2
	}
	for some := range slices.Chunk(spellings, perQuery) {
		err := j.lookForSpellings(ctx, some)
		if !fault.Is(err, fault.Unauthorized) && !isUnreadable(err) {
			if err != nil {
				return err
			}
			continue
		}
		// Earlier releases saved each header as it is written, so that spelling is too likely to pass over.
		if at := slices.IndexFunc(spellings, func(s mapping.Spelling) bool { return s.IsHeaders && !s.FromFile }); at >= 0 {
			return j.askAboutSpelling(spellings[at], "the cluster cannot be read to find out whether it has that spelling")
		}
		break
	}
	return nil
}

func (j *importJob) lookForSpellings(ctx context.Context, spellings []mapping.Spelling) error {
	for len(spellings) > 0 {
		at, key, err := j.findSpelling(ctx, spellings)
		if err != nil || at < 0 {
			return err
		}
		// A job that has long saved Meter goes on, although another feed has meter.
		found, own := spellings[at], spellings[at]
		if own.Value == "" {
			own.Label = own.Own
		} else {
			own.Value = own.Own
		}
		if !found.IsHeaders {
			if at, _, err = j.findSpelling(ctx, []mapping.Spelling{own}); err != nil {
				return err
			}
		}
		if found.IsHeaders || at < 0 {
			return j.askAboutSpelling(found, fmt.Sprintf("the cluster has that spelling, in %.300v", key))
		}
		spellings = slices.DeleteFunc(slices.Clone(spellings), func(s mapping.Spelling) bool { return s == found })
	}
	return nil
}

// findSpelling returns the index of a spelling that some saved series has, and that series. The index is -1 if there is none.
func (j *importJob) findSpelling(ctx context.Context, spellings []mapping.Spelling) (at int, in series.Key, _ error) {
	query := fetch.Query{Written: true, Start: series.MinTime, End: series.MaxTime}
	for _, s := range spellings {
		matcher := `!=""`
		if s.Value != "" {
			matcher = "=" + strconv.Quote(s.Value)
		}
		query.Match = append(query.Match, "{"+series.QuoteName(s.Label)+matcher+"}")
	}
	errFound := errors.New("found")
	err := j.listSaved(ctx, query, func(key series.Key) error {
		in = slices.Clone(key)
		return errFound
	})
	if !errors.Is(err, errFound) {
		return -1, nil, err
	}
	return slices.IndexFunc(spellings, func(s mapping.Spelling) bool {
		return in.Get(s.Label) != nil && (s.Value == "" || string(in.Get(s.Label)) == s.Value)
	}), in, nil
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
