package importer

import (
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/format/files"
)

// checkParts fails if the input has several parts of a split job, but not all. A lone part only makes the import partial,
// since each machine may import its own. Ranges of keys that name no plan may be just what was asked for.
func (j *importJob) checkParts() error {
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
		case parts[0].Manifest.Planned.IsZero():
			j.notes.add(parts[0].Name, "it holds one range of keys, and not all the others are here")
		case len(parts) == 1:
			j.notes.add(parts[0].Name, "it is one part of a split job, and the others are not here, so the import is partial")
			j.report.Partial = true
		case !j.AllowPartial:
			return fmt.Errorf("a split job lacks a part: %w; --allow-partial accepts that", gap)
		default:
			j.report.Partial = true
		}
	}
	return nil
}
