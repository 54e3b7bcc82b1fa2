package wire

import (
	"net/http"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"
)

// WriteV1 returns the headers and body of a remote write 1.0 request.
func WriteV1(batch []Series) (http.Header, []byte) {
	var request []byte
	for _, s := range batch {
		var entry []byte
		for _, label := range s.Labels {
			entry = appendField(entry, 1, appendField(appendField(nil, 1, []byte(label.Name)), 2, []byte(label.Value)))
		}
		request = appendField(request, 1, appendSamples(entry, s.Samples))
	}
	return writeHeader("application/x-protobuf", "0.1.0"), snappy.Encode(nil, request)
}

// WriteV2 returns the headers and body of a remote write 2.0 request.
func WriteV2(batch []Series) (http.Header, []byte) {
	symbols, numbers := appendField(nil, 4, nil), map[string]uint64{"": 0}
	refer := func(text string) uint64 {
		if _, known := numbers[text]; !known {
			numbers[text] = uint64(len(numbers))
			symbols = appendField(symbols, 4, []byte(text))
		}
		return numbers[text]
	}
	var entries []byte
	for _, s := range batch {
		var references []byte
		for _, label := range s.Labels {
			references = protowire.AppendVarint(references, refer(label.Name))
			references = protowire.AppendVarint(references, refer(label.Value))
		}
		entries = appendField(entries, 5, appendSamples(appendField(nil, 1, references), s.Samples))
	}
	header := writeHeader("application/x-protobuf;proto=io.prometheus.write.v2.Request", "2.0.0")
	return header, snappy.Encode(nil, append(symbols, entries...))
}

func writeHeader(contentType, version string) http.Header {
	return http.Header{
		"Content-Encoding":                  {"snappy"},
		"Content-Type":                      {contentType},
		"X-Prometheus-Remote-Write-Version": {version},
	}
}

func appendSamples(dst []byte, samples []Sample) []byte {
	var b []byte
	for _, s := range samples {
		b = protowire.AppendFixed64(protowire.AppendTag(b[:0], 1, protowire.Fixed64Type), s.Bits)
		b = protowire.AppendVarint(protowire.AppendTag(b, 2, protowire.VarintType), uint64(s.Time))
		dst = appendField(dst, 2, b)
	}
	return dst
}

func appendField(dst []byte, number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(dst, number, protowire.BytesType), content)
}
