package bucket_test

import "testing"

func TestAPartInABucketSaysThatItsValuesAreComputed(t *testing.T) {
	r := newRig(t, "--synthetic-series", "20")
	for name, more := range map[string][]string{"client": nil, "workers": {"--in-cluster"}} {
		job := []string{"export", "--match", `{source="synthetic"}`, "--step", "1h", "--agg", "max", "--day", "2027-01-03", "--out", r.url(name)}
		r.run(append(job, more...)...).Succeeded()
		r.run("import", "--dry-run", "--unchecked", "--drop-label", "source", r.url(name+"/"+r.manifest(r.url(name)).Files[0].Name)).Exited(1, "--label derived=max")
	}
}
