package importer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// BenchmarkRead times all of an import of CSV but the sending, with four million samples in each shape.
func BenchmarkRead(b *testing.B) {
	const samples = 4_000_000
	when := func(n int) string { return time.Unix(1798934400+60*int64(n), 0).UTC().Format(time.DateTime) }
	for _, shape := range []struct {
		name    string
		columns int
		row     func(n int) (meter int, at string)
	}{
		{"by series", 1, func(n int) (int, string) { return n / 1000, when(n % 1000) }},
		{"by time", 1, func(n int) (int, string) { return n % 10_000, when(n / 10_000) }},
		{"wide", 200, func(n int) (int, string) { return 0, when(n) }},
	} {
		b.Run(shape.name, func(b *testing.B) {
			random, text := rand.New(rand.NewPCG(1, 2)), []byte("meter,time")
			for column := range shape.columns {
				text = fmt.Append(text, ",kw", column)
			}
			for n := range samples / shape.columns {
				meter, at := shape.row(n)
				text = fmt.Appendf(text, "\nmeter-%07d,%s", meter, at)
				for range shape.columns {
					text = fmt.Appendf(text, ",%.2f", 1000*random.Float64())
				}
			}
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				preview, _, err := DryRun(b.Context(), Config{Paths: []string{Stdin}, Stdin: bytes.NewReader(text), Note: func(string) {}})
				if err != nil || preview.Samples != samples {
					b.Fatal(preview.Samples, err)
				}
			}
		})
	}
}
