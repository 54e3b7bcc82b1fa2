package files

import (
	"net/url"
	"path"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/table"
)

// nullPartition is the name that Hive, Spark and pyarrow give the folder of a null.
const nullPartition = "__HIVE_DEFAULT_PARTITION__"

// A partitioned table has a column added for each folder in its path that is named like site=north.
type partitioned struct {
	table.Source
	schema table.Schema
	values []string // of the added columns
}

func withPartitions(source table.Source, file string) table.Source {
	p := &partitioned{Source: source, schema: source.Schema()}
	for step := range strings.SplitSeq(path.Dir(file), "/") {
		name, value, ok := strings.Cut(step, "=")
		if !ok || name == "" || slices.Contains(p.schema.Names, name) {
			continue
		}
		if value == nullPartition {
			value = ""
		} else if plain, err := url.PathUnescape(value); err == nil {
			value = plain
		}
		p.schema.Names = append(slices.Clip(p.schema.Names), name)
		p.schema.Partitions++
		p.values = append(p.values, value)
	}
	return p
}

func (p *partitioned) Schema() table.Schema { return p.schema }

func (p *partitioned) Next() (table.Block, error) {
	block, err := p.Source.Next()
	if err != nil {
		return nil, err
	}
	return func() (*table.Batch, error) {
		batch, err := block()
		if err != nil {
			return nil, err
		}
		for _, value := range p.values {
			batch.Columns = append(batch.Columns, table.Vector{Texts: slices.Repeat([]string{value}, len(batch.Lines))})
		}
		return batch, nil
	}, nil
}
