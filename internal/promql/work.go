package promql

import "slices"

// Work is counted in samples visited. Whatever makes columns, or computes for long on those that it holds,
// counts its work, so that a query stops when it is cancelled even if it has nothing to send.
const (
	// workPerReport is the samples that take about a millisecond in the slowest function.
	workPerReport = 16 << 10
	// runWork is what a record, a run or a column costs beside its samples.
	runWork = 256
)

// worked counts work, and calls e.Working now and then.
func (e *Env) worked(samples int) error {
	e.work += samples
	if e.work < workPerReport {
		return nil
	}
	e.work = 0
	return e.Working()
}

// counted returns emit with each column counted as work.
func (e *Env) counted(emit func(column) error) func(column) error {
	return func(c column) error {
		if err := e.worked(runWork + len(c.key) + len(c.values)); err != nil {
			return err
		}
		return emit(c)
	}
}

// sortWorking is slices.SortFunc with each comparison counted as so much work.
func sortWorking[T any](env *Env, items []T, work int, compare func(a, b T) int) (err error) {
	slices.SortFunc(items, func(a, b T) int {
		if err != nil {
			return 0 // which ends the sort in one pass
		}
		err = env.worked(work)
		return compare(a, b)
	})
	return err
}
