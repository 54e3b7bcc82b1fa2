package upload

import (
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/format/files"
)

// checkParts fails if the input has several parts of a split job, but not all. It only notes a lone part, since each
// machine may import its own, and ranges of keys that name no plan, since those may be just what was asked for.
func (j *job) checkParts() error {
	var plans [][]files.Verified
	for _, part := range j.parts {
		i := slices.IndexFunc(plans, func(plan []files.Verified) bool { return plan[0].Manifest.Planned.Equal(part.Manifest.Planned) })
		if i < 0 {
			i, plans = len(plans), append(plans, nil)
		}
		plans[i] = append(plans[i], part)
	}
	for _, parts := range plans {
		switch gap := files.CheckNoGap(parts); {
		case gap == nil:
		case len(parts) == 1 || parts[0].Manifest.Planned.IsZero():
			j.notes.add(parts[0].Name, "it holds one range of keys, and not all the others are here")
		case !j.AllowPartial:
			return fmt.Errorf("a split job lacks a part: %w; --allow-partial accepts that", gap)
		default:
			j.report.Partial = true
		}
	}
	return nil
}
