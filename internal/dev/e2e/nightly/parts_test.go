package nightly_test

import (
	"path/filepath"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/files"
)

func TestVerifyPassesOnlyAWholeJob(t *testing.T) {
	t.Parallel()
	c := up(t, "--synthetic-series", "10")
	lastWeek, parts := split(t, c, generated(), nil), split(t, c, generated(), nil)
	e2e.Run(t, "verify", parts[0], parts[1]).Succeeded()
	e2e.Run(t, "verify", parts[0]).Exited(3, "name all parts")
	e2e.Run(t, "verify", parts[0], lastWeek[1]).Exited(1, "older than the plan")

	for cause, job := range map[string][]string{
		"--min-series is 11": generated("--min-series", "11"),
		"the job is empty":   {"--match", "mistyped", "--day", "2027-01-03"},
	} {
		plan, only := filepath.Join(t.TempDir(), "job.json"), filepath.Join(t.TempDir(), "0")
		c.Sluice("export", append(job, "--plan", plan, "--parts", "1")...).Succeeded()
		c.Sluice("export", "--plan", plan, "--part", "0", "--out", only).Succeeded()
		e2e.Run(t, "verify", only).Exited(1, cause)
	}
}

func TestThePartsOfAPlanForARangeOfKeysVerify(t *testing.T) {
	t.Parallel()
	c := up(t, "--synthetic-series", "10")
	parts := split(t, c, generated("--after", `{"__name__":"a"}`, "--through", `{"__name__":"z"}`), nil)
	e2e.Run(t, "verify", parts[0], parts[1]).Succeeded()
	e2e.Run(t, "verify", parts[1]).Exited(3, "name all parts")
}

func TestPartsWithStepsAndNoCutoffAreNotProven(t *testing.T) {
	t.Parallel()
	c := up(t, "--synthetic-series", "10")
	parts := split(t, c, generated("--step", "1h"), nil)
	e2e.Run(t, "verify", parts[0], parts[1]).Succeeded()
	path := files.ManifestPath(parts[0])
	manifest, err := files.LoadManifest(path)
	if err != nil {
		t.Fatal(err)
	}
	manifest.Cutoff = nil // as 3d8839f leaves it
	if err := manifest.Save(path); err != nil {
		t.Fatal(err)
	}
	e2e.Run(t, "verify", parts[0], parts[1]).Exited(3, "not proven")
}
