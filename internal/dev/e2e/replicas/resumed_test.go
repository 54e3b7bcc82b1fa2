package replicas_test

import (
	"os"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/export"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

func TestAResumedExportWithNothingToReadStillMeetsALoss(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0")
	c.Save(early)
	giveUpAll(t, c)
	run := func(job export.Job) (hasMetLoss bool, err error) {
		if job.Client, err = fetch.New(fetch.Config{Servers: []string{c.URL}}); err != nil {
			t.Fatal(err)
		}
		defer job.Client.Close()
		_, err = export.Run(t.Context(), job)
		return job.Client.HasMetLoss(), err
	}
	const ended = 1767225600000
	for _, end := range []int64{ended, series.MaxTime} {
		job := export.Job{Query: fetch.Query{Match: []string{`{__name__=~".+"}`}, End: end}, Format: "csv", Out: t.TempDir() + "/night.csv", Resume: true}
		blocked := job
		blocked.Progress = func(export.Progress) { _ = os.MkdirAll(job.Out+"/in the way", 0o777) } // or else the run succeeds
		if _, err := run(blocked); err == nil || os.RemoveAll(job.Out) != nil {
			t.Fatal("the first run has published")
		}
		if hasMetLoss, err := run(job); err != nil || !hasMetLoss {
			t.Errorf("up to %d, the second run ends with %v, and knows of the loss: %t", end, err, hasMetLoss)
		}
	}
}
