package placer

import (
	"bytes"
	"encoding/json"
	"reflect"
	"sync/atomic"

	"github.com/klauspost/compress/snappy"

	"kestrelgrid.example/sluice/internal/storage/clustermap"
)

// A coder turns a Map into the register's data, which is JSON compressed by Snappy, and back. It remembers the last pair.
// The map of 1,600 shards has megabytes, and most rounds begin with what the one before has left, or change nothing.
type coder struct{ last atomic.Pointer[coded] }

type coded struct {
	clustermap.Map
	data []byte
}

// decode returns a map that all callers share, and none may change.
func (c *coder) decode(data []byte) (m clustermap.Map, _ error) {
	if last := c.last.Load(); last != nil && bytes.Equal(last.data, data) {
		return last.Map, nil
	}
	text, err := snappy.Decode(nil, data)
	if err == nil {
		err = json.Unmarshal(text, &m)
	}
	if err == nil {
		c.last.Store(&coded{m, data})
	}
	return m, err
}

// encode takes a map that nobody changes afterwards.
func (c *coder) encode(m clustermap.Map) ([]byte, error) {
	if last := c.last.Load(); last != nil && reflect.DeepEqual(last.Map, m) {
		return last.data, nil
	}
	text, err := json.Marshal(m)
	if err != nil {
		return nil, err
	}
	data := bytes.Clone(snappy.Encode(nil, text)) // without the room for the worst case
	c.last.Store(&coded{m, data})
	return data, nil
}
