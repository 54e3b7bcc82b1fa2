package upload

import (
	"bytes"
	"cmp"
	"context"
	"hash/crc32"
	"slices"

	"kestrelgrid.example/sluice/internal/format/mapping"
	"kestrelgrid.example/sluice/internal/model/series"
)

// checkLabels judges, by all the input, the labels that were guessed and that the tables' first rows do not bear out.
// Each must tell apart samples of one time, or meters that report at their own moments.
// One that doesn't is needless, and must not change within a series.
func (j *job) checkLabels(ctx context.Context) error {
	guesses := j.roles.Unproven()
	if len(guesses) == 0 {
		return nil
	}
	if all, err := j.survey(ctx, nil, guesses, false); err != nil || all.cut == nil {
		return err
	}
	// Of two labels that tell the same samples apart, the one judged first is needless. That should be the one
	// that makes more series, as a remark does beside the name of its meter.
	made := make(map[string]int64)
	for i, name := range guesses {
		alone, err := j.survey(ctx, guesses, guesses[i:i+1], false)
		if err != nil {
			return err
		}
		made[name] = alone.samples
	}
	slices.SortStableFunc(guesses, func(a, b string) int { return cmp.Compare(made[b], made[a]) })
	var needless []string
	for i, name := range guesses {
		effect, err := j.survey(ctx, needless, guesses[i:i+1], false)
		if err == nil && effect.cut != nil {
			effect, err = j.survey(ctx, needless, guesses[i:i+1], true)
		}
		switch {
		case err != nil:
			return err
		case effect.cut == nil:
			needless = append(needless, name)
		case !effect.tellsApart(j.roles.IsStatus(name)) && !effect.keepsRhythms():
			return j.roles.AskAbout(name, effect.cut)
		}
	}
	return nil
}

// survey finds the effect of some labels, with others ignored. It sorts the spool again by the remaining
// labels, and so needs no more memory than that did. Without times, it takes each series for one sample, and is quick.
func (j *job) survey(ctx context.Context, ignored, labels []string, withTimes bool) (labelEffect, error) {
	joined := newSpool()
	defer joined.close()
	var last, rest series.Key
	var part int64 // stands for the labels' values, and is 0 without any
	var list []mapping.Sample
	err := j.spool.each(ctx, func(key series.Key, samples []mapping.Sample) error {
		list = list[:0]
		if !bytes.Equal(key, last) {
			last = append(last[:0], key...)
			rest, part = splitKey(key, ignored, labels)
			if !withTimes {
				list = append(list, mapping.Sample{Line: part})
			}
		}
		for i := 0; withTimes && i < len(samples); i++ {
			list = append(list, mapping.Sample{Time: samples[i].Time, Line: part})
		}
		if len(list) == 0 {
			return nil
		}
		return joined.add([]series.Key{rest}, list, 0)
	})
	if err == nil {
		err = joined.endInput()
	}
	count := partCounter{parts: make(map[int64]rhythm)}
	if err == nil {
		err = joined.each(ctx, count.add)
	}
	count.endSeries()
	return count.labelEffect, err
}

// splitKey returns a key without the ignored and the chosen labels, and a hash of the chosen ones.
func splitKey(key series.Key, ignored, chosen []string) (rest series.Key, hash int64) {
	var kept []series.Label
	var sum uint32
	for name, value := range key.All() {
		switch label := (series.Label{Name: string(name), Value: string(value)}); {
		case slices.Contains(chosen, label.Name):
			sum = crc32.Update(sum, crc32.IEEETable, []byte(label.Name+"\x00"+label.Value+"\x00"))
		case !slices.Contains(ignored, label.Name):
			kept = append(kept, label)
		}
	}
	rest, err := series.NewKey(kept...)
	if err != nil { // none is left
		rest = series.NoLabels
	}
	return rest, int64(sum)
}
