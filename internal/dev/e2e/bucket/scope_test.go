package bucket_test

import (
	"strings"
	"testing"
)

func TestWorkersKeepToTheirDriversScope(t *testing.T) {
	const allowed = `{__name__="grid_voltage_volts"}`
	r := newRig(t, "--secure", "--synthetic-series", "2000")
	r.environment = append(r.environment, r.token("admin"))
	secret := r.run("token", "add", "volts", "--can", "read", "--match", allowed).Succeeded().Stdout
	r.environment = append(r.environment, "SLUICE_TOKEN="+strings.TrimSpace(secret))
	for out, more := range map[string][]string{"raw": nil, "steps": {"--step", "15m"}, "means": {"--step", "1h", "--agg", "avg"}} {
		want := r.run(append([]string{"reference", "--synthetic-series", "2000", "--match", allowed, "--day", "2027-01-03"}, more...)...).Succeeded().Stdout
		if strings.Contains(want, `"series":0,`) {
			t.Fatalf("the scope has no series: %s", want)
		}
		r.run(r.night("2027-01-03", out, append(more, "--in-cluster")...)...).Succeeded()
		r.requireHolds(out, strings.TrimSpace(want))
	}
}
