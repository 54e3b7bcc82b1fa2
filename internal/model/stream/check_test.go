package stream_test

import (
	"io"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// names yields a Name record for each of its letters.
type names string

func (n *names) Close() {}

func (n *names) Next() (stream.Record, error) {
	if *n == "" {
		return nil, io.EOF
	}
	record := stream.AppendName(nil, series.Key((*n)[:1]))
	*n = (*n)[1:]
	return record, nil
}

func TestACheckedSourceFailsOutOfOrder(t *testing.T) {
	for letters, wrong := range map[names]bool{"bcd": false, "bdc": true, "bb": true, "a": true} {
		source := stream.Checked(new(letters), series.After(series.Key("a"), nil), true)
		var err error
		for err == nil {
			_, err = source.Next()
		}
		if strings.Contains(err.Error(), "out of order") != wrong {
			t.Errorf("%s: got %v", letters, err)
		}
	}
}

func TestACheckedSourcePoisonsExpiredRecords(t *testing.T) {
	source := stream.Checked(new(names("b")), series.Cursor{}, true)
	record, _ := source.Next()
	key := record.Key()
	if _, err := source.Next(); err == nil || string(key) == "b" {
		t.Errorf("the key is still %q after %v", []byte(key), err)
	}
}
