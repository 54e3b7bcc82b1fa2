package s3_test

import (
	"bytes"
	"crypto/rand"
	"hash/crc32"
	"testing"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/dev/s3test"
)

func TestAnUploadThatIsMarkedAndResumedHasEqualParts(t *testing.T) {
	useEndpoint(t, nowhere)
	store := &s3test.Memory{Quirks: s3test.Quirks{EqualParts: true}}
	b, content := open(t, store), make([]byte, 3*s3.PartBytes)
	_, _ = rand.Read(content) // never fails
	const marked = 2*s3.PartBytes - 1
	u, err := b.Begin(t.Context(), "file")
	must(t, err)

	first := s3.NewWriter(t.Context(), b.Link(), b.Signer(u), s3.NewBuffers(2, s3.PartBytes), 1)
	defer first.Discard()
	_, err = first.Write(content[:marked])
	must(t, err)
	unsent, stored := first.Mark()
	u.Parts, err = stored()
	must(t, err)

	second := s3.NewWriter(t.Context(), b.Link(), b.Signer(u), s3.NewBuffers(2, s3.PartBytes), first.Next())
	defer second.Discard()
	_, err = second.Write(append(unsent, content[marked:]...))
	must(t, err)
	rest, err := second.Finish()
	must(t, err)
	u.Parts = append(u.Parts, rest...)
	must(t, b.Complete(t.Context(), u))
	requireEqual(t, "whether the file is whole", bytes.Equal(store.Objects()["file"].Content, content), true)
}

func TestAWriterSumsUpItsParts(t *testing.T) {
	useEndpoint(t, nowhere)
	b, content := open(t, new(s3test.Memory)), make([]byte, 1000)
	_, _ = rand.Read(content) // never fails
	link := b.Link()
	link.Trailers = true
	w := s3.NewWriter(t.Context(), link, b.Signer(begin(t, b, "file")), s3.NewBuffers(2, 300), 1)
	defer w.Discard()
	for written := 0; written < len(content); written += 200 {
		_, err := w.Write(content[written : written+200])
		must(t, err)
		requireEqual(t, "the CRC", w.CRC32C(), crc32.Checksum(content[:written+200], crc32.MakeTable(crc32.Castagnoli)))
	}
	_, err := w.Finish()
	must(t, err)
}
