package files

import "testing"

func TestBackupsWhosePartsNameNoPlanAreJobsOfTheirOwn(t *testing.T) {
	for format, want := range map[string]int{"native": 2, "parquet": 1} {
		part := func(after, through string) Verified {
			return Verified{Manifest: &Manifest{Format: format, Query: Query{After: []byte(after), Through: []byte(through)}}}
		}
		for _, parts := range [][]Verified{
			{part("", "k"), part("k", ""), part("", "m"), part("m", "")},
			{part("", "k"), part("", "k"), part("k", ""), part("k", "")},
		} {
			jobs := Jobs(parts)
			if len(jobs) != want || len(jobs[0]) != len(parts)/want || CheckNoGap(jobs[0]) != nil {
				t.Errorf("two runs as %s give %d jobs, the first with %d parts", format, len(jobs), len(jobs[0]))
			}
		}
	}
}
