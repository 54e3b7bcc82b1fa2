package daytask

import (
	"fmt"
	"maps"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/task"
)

// losses holds the first error of each file that a task has passed over, wholly or in part.
type losses struct {
	task.Day
	byFile map[int]*fault.Error
}

func newLosses(day task.Day) losses { return losses{day, make(map[int]*fault.Error)} }

// passOver reports whether the task goes on after an error of one of its files.
func (l losses) passOver(file int, err error) bool {
	if !l.PassesOver || !catalog.IsUnusable(err) {
		return false
	}
	if isPatch := file >= l.Part.Slices(); isPatch && l.Action != task.Check {
		// Without a patch, its series come from earlier files. Such outdated values must replace none that the cluster has.
		// Nor may they be saved while the patch can still be thawed, since the first value stays.
		if l.Action == task.Replace || !catalog.IsLost(err) {
			return false
		}
		err = fmt.Errorf("%w; it holds later changes to its day, so some series may be restored as they were before those", err)
	}
	if l.byFile[file] == nil {
		l.byFile[file] = fault.From(catalog.MarkLost(err))
	}
	return true
}

func (l losses) list() []*fault.Error { return slices.Collect(maps.Values(l.byFile)) }
