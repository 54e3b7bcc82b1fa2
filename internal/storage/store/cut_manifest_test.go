package store

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestACutManifestIsReadFromItsFirstCopy(t *testing.T) {
	knownbug.Expect(t, "wrong checksum or header", func(t *testing.T) {
		data := must((&manifest{contents: contents{Version: FormatVersion}}).encode())
		if _, err := decodeManifest("", data); err != nil {
			t.Fatal("the whole manifest cannot be read")
		}
		if _, err := decodeManifest("", data[:len(data)-1]); err != nil {
			t.Error(err)
		}
	})
}
