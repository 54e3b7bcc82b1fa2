package series

import (
	"bytes"
	"strings"
	"testing"
)

func TestAppendWithSetsOneLabel(t *testing.T) {
	for _, name := range []string{"A", "b", "b\x00", "c", "d", "z"} {
		labels := map[string]string{"b": "1", "d": "\x01"}
		key, _ := KeyFromMap(labels)
		labels[name] = "new\x00"
		want, _ := KeyFromMap(labels)
		if got, err := key.AppendWith(nil, name, []byte("new\x00")); err != nil || !bytes.Equal(got, want) {
			t.Errorf("with %q: got %v and the error %v, want %v", name, got, err, want)
		}
	}
	key, _ := NewKey(Label{"a", strings.Repeat("x", MaxLabelBytes-1)})
	if _, err := key.AppendWith(nil, "b", []byte("1")); err == nil {
		t.Error("a key has outgrown its limit")
	}
}
