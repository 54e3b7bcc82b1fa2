package export

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/long"
)

// DuckDB works in parallel by row group, and advises 100,000 to a million rows in each.
func TestRowGroupsAreModerate(t *testing.T) {
	if long.Short() {
		t.Skip("it needs several Parquet row groups")
	}
	data := apitest.Generate(2200, 1440)
	job := newJob(t, apitest.Serve(t, apitest.Options{Data: data}), "out.parquet")
	requireRun(t, job, data)
	part, err := os.ReadFile(filepath.Join(job.Out, "part-00-00000.parquet"))
	if err != nil {
		t.Fatal(err)
	}
	file, err := parquet.OpenFile(bytes.NewReader(part), int64(len(part)))
	if err != nil {
		t.Fatal(err)
	}
	groups := file.RowGroups()
	if len(groups) < 3 {
		t.Fatalf("the first part has %d row groups", len(groups))
	}
	for i, group := range groups {
		if rows := group.NumRows(); rows > 1e6 || rows < 1e5 && i < len(groups)-1 {
			t.Errorf("row group %d has %d rows", i, rows)
		}
	}
}
