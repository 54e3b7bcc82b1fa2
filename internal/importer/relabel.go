package importer

import (
	"bytes"
	"fmt"
	"maps"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A relabeler turns the keys of an export into the keys to write.
type relabeler struct {
	labels   map[string]string
	from, to series.Key // the last of each
	// mayJoin says that two series differed in a label that is changed, so they may now be one.
	mayJoin bool
	// keepsSome says that some series has got no label that it lacked.
	keepsSome bool
}

// before returns a Visitor that shows visit the new keys.
func (r *relabeler) before(visit files.Visitor) files.Visitor {
	return func(key series.Key, samples chunk.Samples) error {
		if !bytes.Equal(key, r.from) {
			if err := r.change(key); err != nil {
				return err
			}
		}
		return visit(r.to, samples)
	}
}

func (r *relabeler) change(key series.Key) (err error) {
	for name := range r.labels {
		r.mayJoin = r.mayJoin || r.from != nil && !bytes.Equal(key.Get(name), r.from.Get(name))
	}
	r.keepsSome = r.keepsSome || !addsLabel(r.labels, key)
	r.from = append(r.from[:0], key...)
	r.to = r.from
	if len(r.labels) > 0 {
		labels := key.Map()
		maps.Copy(labels, r.labels)
		if r.to, err = series.KeyFromMap(labels); err != nil {
			return fmt.Errorf("changing the labels of %v: %w", key, err)
		}
	}
	return checkWritable(r.to)
}

func checkWritable(key series.Key) error {
	if key.Generated() {
		return fmt.Errorf(`%v is a generated series, and no cluster takes writes to source="synthetic"; `+
			"to import a copy, add --label source=copy or --drop-label source", key)
	}
	return nil
}
