package export

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	metadata "github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/format/table"
)

func TestEveryLayoutReadsBack(t *testing.T) {
	data := apitest.Generate(60, 1440)
	data[30].Samples = apitest.Generate(1, 70_000)[0].Samples
	data[31].Times[5]++
	server := apitest.Serve(t, apitest.Options{Data: data})
	for layout, want := range map[table.Layout]struct {
		unit                    time.Duration
		leastGroups, mostGroups int
	}{
		{}:                              {time.Millisecond, 1, 2},
		{Micros: true}:                  {time.Microsecond, 1, 2},
		{Micros: true, GroupRows: 4000}: {time.Microsecond, 25, 35},
	} {
		job := newJob(t, server, "out.parquet")
		job.Layout, job.LabelColumns = layout, []string{"__name__"}
		requireRun(t, job, data)
		parts, _ := filepath.Glob(filepath.Join(job.Out, "*.parquet"))
		content, err := os.ReadFile(parts[0])
		if err != nil {
			t.Fatal(err)
		}
		part, err := parquet.OpenFile(bytes.NewReader(content), int64(len(content)))
		if err != nil {
			t.Fatal(err)
		}
		schema, groups := part.Metadata().Schema, len(part.RowGroups())
		unit := schema[2].LogicalType.Value.(*metadata.TimestampType).Unit.Value.Duration()
		if unit != want.unit || groups < want.leastGroups || groups > want.mostGroups {
			t.Errorf("%+v gives the unit %v and %d row groups, want %+v", layout, unit, groups, want)
		}
		for id, column := range schema {
			if int(column.FieldID) != id {
				t.Errorf("column %s has the field id %d, want %d", column.Name, column.FieldID, id)
			}
		}
	}
}
