package upgrade_test

import (
	"errors"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/sink"
)

func TestAClusterOfTheLastReleaseGetsWorkersNodeByNode(t *testing.T) {
	t.Parallel()
	store := httptest.NewServer(sink.New())
	defer store.Close()
	c := e2e.UpRelease(t, e2e.LastRelease, "--shards", "2", "--leaves", "2", "--mids", "0", "--roots", "2", "--workers", "0",
		"--synthetic-series", "5000", "--export-to", store.URL+"/"+sink.Bucket+"/")
	job := []string{"--match", `{source="synthetic"}`, "--day", "2026-01-05"}
	want := strings.TrimSpace(e2e.Run(t, append([]string{"reference", "--synthetic-series", "5000"}, job...)...).Succeeded().Stdout)
	export := func(root, name string) {
		t.Helper()
		cmd := e2e.Command(t, append([]string{"export", "--server", c.Node(root).URL, "--in-cluster", "--out", "s3://" + sink.Bucket + "/" + name}, job...)...)
		cmd.Env = append(cmd.Environ(), "AWS_ENDPOINT_URL="+store.URL, "AWS_ENDPOINT_URL_S3="+store.URL,
			"AWS_ACCESS_KEY_ID=made", "AWS_SECRET_ACCESS_KEY=up", "AWS_EC2_METADATA_DISABLED=true")
		if got := e2e.Finish(t, cmd).Succeeded().LastLine(); got != want {
			t.Errorf("%s: the export ends with %s, want %s", name, got, want)
		}
	}

	for _, name := range []string{"root-0", "leaf-0", "storage-0-a", "storage-1-b"} {
		c.RestartWith(name, e2e.Program(t))
	}
	export("root-0", "without")
	e2e.Run(t, "up", "--dir", c.Dir, "--add-workers", "1").Succeeded()
	runs := 0
	e2e.Eventually(t, func() error { // until the root has heard of it
		runs++
		if export("root-0", fmt.Sprint("with-", runs)); c.Metric("worker-0", "sluice_export_tasks_total") == 0 {
			return errors.New("the worker gets no task")
		}
		return nil
	})
	export("root-1", "through-an-old-root")
	c.Kill("worker-0")
	export("root-0", "on-standbys")
	c.Start("worker-0")
	c.RequireAlive()
}
