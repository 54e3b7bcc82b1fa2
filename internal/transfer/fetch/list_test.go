package fetch

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
)

const wholeList = `{"data":["a","b\n"],"status":"success"}`

func collectList(text string) (items []string, err error) {
	err = readList(strings.NewReader(text), func([]string) {}, func(item string) bool {
		items = append(items, item)
		return true
	})
	return items, err
}

func TestACutListIsAnError(t *testing.T) {
	if items, err := collectList(wholeList); err != nil || !slices.Equal(items, []string{"a", "b\n"}) {
		t.Errorf("got %q, %v", items, err)
	}
	// Prometheus itself puts the status first.
	for _, whole := range []string{wholeList, `{"status":"success","data":["a"]}`} {
		for n := range len(whole) {
			if _, err := collectList(whole[:n]); err == nil {
				t.Errorf("%s passed as whole", whole[:n])
			}
		}
	}
}

func FuzzReadList(f *testing.F) {
	f.Add(wholeList)
	f.Add(`{"data":[],"status":"error","fault":{"code":"internal"}}`)
	f.Fuzz(func(t *testing.T, text string) {
		var envelope map[string]json.RawMessage
		if _, err := collectList(text); err == nil && (json.NewDecoder(strings.NewReader(text)).Decode(&envelope) != nil || envelope["status"] == nil) {
			t.Errorf("%q passed as a whole list", text)
		}
	})
}
