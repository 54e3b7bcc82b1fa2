package table

import (
	"bytes"
	"encoding/json"
	"testing"

	"kestrelgrid.example/sluice/internal/model/series"
)

func FuzzPlainKeysAreTheLibrarys(f *testing.F) {
	for _, seed := range []string{
		`{"a":"b"}`, `{"a":"b c","d":"{}"}`, `{"b":"1","a":"2"}`, `{"a":"1","a":"2"}`, `{"a":""}`, `{"":"b"}`, `{}`,
		`{"a":"b",}`, `{"a":"b"}}`, `{"a":"\u0041"}`, "{\"a\":\"\x00\"}", "{\"a\":\"\xff\"}", `{"a":"b"`, `{"a":1}`,
	} {
		f.Add([]byte(seed))
	}
	if _, ok := appendPlainKey(nil, []byte(`{"a":"b c","d":"{}"}`)); !ok {
		f.Error("plain labels are left to the library")
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		got, ok := appendPlainKey(nil, text)
		if !ok {
			return
		}
		var labels map[string]string
		if err := json.Unmarshal(text, &labels); err != nil {
			t.Fatalf("%q is taken: %v", text, err)
		}
		if want, err := series.KeyFromMap(labels); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%q gives %q, want %q (%v)", text, got, want, err)
		}
	})
}
