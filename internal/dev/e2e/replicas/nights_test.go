package replicas_test

import (
	"os"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestATableOfStepsKeepsItsNightAfterALoss(t *testing.T) {
	t.Parallel()
	c, dir := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0"), t.TempDir()
	c.Save(early)
	job := []string{"--match", "*", "--day", "1970-01-01", "--step", "1m", "--out", dir + "/night", "--table", dir + "/table"}
	c.Sluice("export", job...).Succeeded()
	giveUpAll(t, c)
	c.Sluice("export", job...).Exited(1, "night differs from the cluster", "has had an override")
	if err := os.RemoveAll(dir + "/night"); err != nil {
		t.Fatal(err)
	}
	c.Sluice("export", job...).Exited(1, "table keeps its 1970-01-01", "has had an override")
}

func TestTheNightlyJobAfterALoss(t *testing.T) {
	t.Parallel()
	const day = 24 * 60 * 60 * 1000
	c, dir := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0"), t.TempDir()
	job := func(more ...string) e2e.Outcome {
		return c.Sluice("export", append(more, "--match", "*", "--day", "1970-01-03", "--last", "2", "--if-changed",
			"--out", dir+"/nights/{day}", "--table", dir+"/table")...)
	}
	restored, lost := e2e.Samples{{Name: "m", Time: day}: 1, {Name: "m", Time: 2 * day}: 2}, e2e.Samples{{Name: "lost", Time: 2 * day}: 3}
	c.Save(restored.With(lost))
	job().Succeeded()
	giveUpAll(t, c)
	c.Save(restored)
	job().Exited(1, "1970-01-02 is fresh", "1970-01-03 differs from the cluster")
	job("--overwrite").Exited(3, "an override has accepted a loss")
	if again := job(); again.Status != 3 {
		t.Errorf("a second try exits with %d, and says %s", again.Status, again.Stderr)
	}
	c.Sluice("override", "--all", "--acknowledge").Succeeded()
	job("--overwrite").Exited(0, "1970-01-02 is fresh", "1970-01-03 is fresh")

	c.Save(e2e.Samples{{Name: "late", Time: day}: 4}) // in the night that had lost nothing
	job().Succeeded()
	e2e.Run(t, "verify", "--server", c.URL, dir).Succeeded()
}
