package upload

import (
	"bytes"
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/format/mapping"
	"kestrelgrid.example/sluice/internal/model/series"
)

// checkLabels fails if one of the unknown labels changes within a series, anywhere in the input.
// It sorts the keys again without those labels, and so needs no more memory than the spool did.
func (j *importJob) checkLabels(ctx context.Context) error {
	unknown := j.roles.Unknown()
	if len(unknown) == 0 {
		return nil
	}
	joined := newSpool()
	defer joined.close()
	var last series.Key
	// Each unknown label stands in as a sample, whose time is its index, and whose line is a hash of its value.
	list := make([]mapping.Sample, len(unknown))
	err := j.spool.each(ctx, func(key series.Key, _ []mapping.Sample) error {
		if bytes.Equal(key, last) {
			return nil
		}
		last = append(last[:0], key...)
		for i := range list {
			list[i] = mapping.Sample{Time: int64(i)}
		}
		var known []series.Label
		for name, value := range key.All() {
			if i := slices.Index(unknown, string(name)); i >= 0 {
				list[i].Line = int64(xxhash.Sum64(value) >> 2)
			} else {
				known = append(known, series.Label{Name: string(name), Value: string(value)})
			}
		}
		rest, err := series.NewKey(known...)
		if err != nil { // no label is left
			rest = series.NoLabels
		}
		return joined.add([]series.Key{rest}, list, 0)
	})
	if err == nil {
		err = joined.endInput()
	}
	if err != nil {
		return err
	}
	var before mapping.Sample
	last = nil
	return joined.each(ctx, func(key series.Key, samples []mapping.Sample) error {
		for _, s := range samples {
			if s.Time == before.Time && s.Line != before.Line && bytes.Equal(key, last) {
				return j.roles.AskAbout(unknown[s.Time], key)
			}
			before, last = s, append(last[:0], key...)
		}
		return nil
	})
}
