package upload

import (
	"bytes"
	"fmt"
	"maps"

	"kestrelgrid.example/sluice/internal/model/series"
)

// A relabeler turns the keys of a file into the keys to write.
type relabeler struct {
	labels   map[string]string
	from, to series.Key // the last of each
}

func (r *relabeler) apply(key series.Key) (series.Key, error) {
	if bytes.Equal(key, r.from) {
		return r.to, nil
	}
	from := series.Key(bytes.Clone(key))
	to := from
	if len(r.labels) > 0 {
		labels := key.Map()
		maps.Copy(labels, r.labels)
		var err error
		if to, err = series.KeyFromMap(labels); err != nil {
			return nil, fmt.Errorf("changing the labels of %v: %w", key, err)
		}
	}
	if to.Generated() {
		return nil, fmt.Errorf(`%v is a generated series, and no cluster takes writes to source="synthetic"; `+
			"to import a copy, add --label source=copy or --drop-label source", to)
	}
	r.from, r.to = from, to
	return to, nil
}
