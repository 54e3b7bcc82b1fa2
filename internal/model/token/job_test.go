package token

import "testing"

func TestATokenReportsOnlyItsOwnJobs(t *testing.T) {
	r := NewRegistry()
	r.Unite(Set{
		{Name: "plan", Hash: "1", Rights: Rights{Read}}, {Name: "plan-east", Hash: "2", Rights: Rights{Read}},
		{Name: "boss", Hash: "3", Rights: Rights{Admin}},
	})
	plan, east, boss, shared := r.Account("1"), r.Account("2"), r.Account("3"), r.Granted(Read)
	for job, owner := range map[string]*Account{
		"plan": plan, "plan-night": plan, "plan/night": plan, "plan-eastern": plan,
		"plan-east": east, "plan-east.night": east,
		"night": shared, "planning": shared, "plan2": shared,
		"boss-backup": boss,
	} {
		for _, a := range []*Account{plan, east, boss, shared, r.Granted(Admin), nil} {
			want := a == owner || a == nil || a.Rights().Allow(Admin)
			if err := r.CheckJob(a, job); (err == nil) != want {
				t.Errorf("%q reports %q: %v", a.Name(), job, err)
			}
			if err := r.CheckJob(a, ""); err != nil {
				t.Errorf("%q reports a job without a name: %v", a.Name(), err)
			}
		}
	}
}
