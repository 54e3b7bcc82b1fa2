package protofield

import (
	"google.golang.org/protobuf/encoding/protowire"

	"kestrelgrid.example/sluice/internal/model/series"
)

// The fields of Prometheus's Label message, and of the series messages that list labels.
const (
	SeriesLabel = 1<<3 | Bytes
	LabelName   = 1<<3 | Bytes
	LabelValue  = 2<<3 | Bytes
)

// The fields of Prometheus's TimeSeries and Sample messages.
const (
	SeriesSample = 2<<3 | Bytes
	SampleValue  = 1<<3 | Fixed64
	SampleTime   = 2<<3 | Varint
)

// AppendVarint appends a Varint field. As in all of this file, the tag must fit a byte.
func AppendVarint(dst []byte, tag Tag, v int64) []byte {
	return protowire.AppendVarint(append(dst, byte(tag)), uint64(v))
}

// AppendHeader begins a Bytes field whose content, of the given size, follows.
func AppendHeader(dst []byte, tag Tag, size int) []byte { return AppendVarint(dst, tag, int64(size)) }

// AppendBytes appends a Bytes field.
func AppendBytes(dst []byte, tag Tag, content []byte) []byte {
	return append(AppendHeader(dst, tag, len(content)), content...)
}

// Size returns the size of a Bytes field whose content has the given size.
func Size(content int) int { return 1 + protowire.SizeBytes(content) }

// AppendLabels appends a SeriesLabel field for each of key's labels.
func AppendLabels(dst []byte, key series.Key) []byte {
	for name, value := range key.All() {
		dst = AppendHeader(dst, SeriesLabel, Size(len(name))+Size(len(value)))
		dst = AppendBytes(AppendBytes(dst, LabelName, name), LabelValue, value)
	}
	return dst
}

// MaxSampleBytes is the most that AppendSample appends.
const MaxSampleBytes = 22

// AppendSample appends a SeriesSample field. It always writes the value's bits,
// where Prometheus's encoder leaves out a zero and so loses the sign of −0.
func AppendSample(dst []byte, t int64, bits uint64) []byte {
	start := len(dst)
	dst = protowire.AppendFixed64(append(dst, byte(SeriesSample), 0, byte(SampleValue)), bits)
	dst = AppendVarint(dst, SampleTime, t)
	dst[start+1] = byte(len(dst) - start - 2)
	return dst
}
