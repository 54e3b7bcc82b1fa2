package healing_test

import (
	"bufio"
	"io"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestOneResponseOutlastsAllThreeReplicas(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0", "--spares", "3", "--synthetic-series", "8000", "--synthetic-values", "noise", "--memory", "64MiB")
	trailer := func(midway func()) (last string) {
		response, err := c.HTTP.Get(c.URL + `/api/v1/export?format=ndjson&match[]={source="synthetic"}&start=2026-01-01T00:00:00Z&end=2026-01-02T00:00:00Z`)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		lines := bufio.NewReader(response.Body)
		for count := 0; ; count++ {
			line, err := lines.ReadString('\n')
			if err == io.EOF {
				return last
			} else if err != nil {
				t.Fatalf("after %.300s: %v", last, err)
			}
			if last = line; count == 10 {
				midway()
			}
		}
	}
	want := trailer(func() {})
	got := trailer(func() { c.Sluice("drain", "storage-0-a", "storage-0-b", "storage-0-c").Succeeded() })
	if got != want || !strings.Contains(got, `"complete"`) {
		t.Errorf("the trailer is %.300s, want %.300s", got, want)
	}
}
