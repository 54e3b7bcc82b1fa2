package upgrade_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/files"
)

func TestNightsAndServersOfTheLastRelease(t *testing.T) {
	t.Parallel()
	c := e2e.UpRelease(t, e2e.LastRelease, "--shards", "1", "--leaves", "1", "--mids", "0")
	const noon = 1798977600000 // of 2027-01-03
	for _, name := range []string{"a", "b", "m", "y", "z"} {
		c.Save(e2e.Samples{{Name: name, Time: noon}: 10})
	}
	dir := t.TempDir()
	job := func(out string) []string {
		return []string{"export", "--server", c.URL, "--match", "*", "--day", "2027-01-03", "--parallel", "2", "--out", filepath.Join(dir, out)}
	}
	for i, upgraded := range []string{"", "root-0", "leaf-0", "storage-0-a", "storage-0-b"} {
		if upgraded != "" {
			c.RestartWith(upgraded, e2e.Program(t))
		}
		e2e.Finish(t, exec.Command(e2e.Release(t, e2e.LastRelease), job("old")...)).Succeeded()
		e2e.Run(t, append(job("new"), "--split-after=0")...).Succeeded()
		for _, out := range []string{"old", "new"} {
			e2e.Run(t, append(job(out), "--if-changed")...).Exited(0, "is fresh")
		}
		c.Save(e2e.Samples{{Name: "m", Time: noon + 1 + int64(i)}: 1})
		e2e.Run(t, "verify", "--server", c.URL, dir).Exited(4, "old is stale", "new is stale")
		for _, out := range []string{"old", "new"} {
			e2e.Run(t, append(job(out), "--if-changed")...).Succeeded()
			if m, err := files.LoadManifest(files.ManifestPath(filepath.Join(dir, out))); err != nil || m.Trailer.Samples != int64(5+i+1) {
				t.Fatalf("with %s upgraded, %s has %+v, %v", upgraded, out, m, err)
			}
		}
		e2e.Finish(t, exec.Command(e2e.Release(t, e2e.LastRelease), "verify", dir)).Succeeded()
	}
}

func TestANightOfAnEarlierEngineIsStaleOnlyIfItsValuesMayDiffer(t *testing.T) {
	t.Parallel()
	c, dir := e2e.UpRelease(t, "cbf88cf3", "--shards", "1", "--leaves", "0", "--mids", "0"), t.TempDir()
	c.Save(e2e.Samples{{Name: "m", Time: 1798977000000}: 4, {Name: "m", Time: 1798977600000}: 10})
	for out, query := range map[string]string{"plain": "sum(m)", "pinned": "increase(m[1h] anchored @ 1798977660)"} {
		e2e.Finish(t, exec.Command(e2e.Release(t, "cbf88cf3"), "export", "--server", c.URL, "--query", query,
			"--step", "1h", "--day", "1500-01-03", "--if-changed", "--format", "parquet", "--out", filepath.Join(dir, out))).Succeeded()
	}
	c.Down()
	c.Up()
	e2e.Run(t, "verify", "--server", c.URL, filepath.Join(dir, "plain")).Succeeded()
	e2e.Run(t, "verify", "--server", c.URL, filepath.Join(dir, "pinned")).Exited(4, "stale")
}
