package series

import (
	"bytes"
	"strings"
	"testing"
)

func FuzzPlainJSONIsTheSame(f *testing.F) {
	for _, seed := range []string{
		"a\x00b\x00", "__name__\x00grid_volts\x00site\x00Tromsø ⚡ !#[]\x00", "a\x00\"\x00", "a\x00long enough \\\x00",
		"a\x00\x01\x01\x00", "a\x00\x1f\x00", "a\x00", "a\x00bcdefgh", "\x00\x00", strings.Repeat("a\x00", 128),
	} {
		f.Add([]byte(seed))
	}
	if _, ok := Key("site\x00Tromsø ⚡ !#[]\x00").appendPlainJSON(nil); !ok {
		f.Error("plain labels take the slow way")
	}
	f.Fuzz(func(t *testing.T, key []byte) {
		if got, want := Key(key).AppendJSON([]byte("x")), Key(key).appendAnyJSON([]byte("x")); !bytes.Equal(got, want) {
			t.Errorf("%q gives %q, want %q", key, got, want)
		}
	})
}
