package iceberg

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/avro"
	"github.com/twmb/avro/ocf"
)

// checksumKey names a checksum in a file's header, since Avro's deflate has none. Release cbf88cf3 wrote none either.
const checksumKey = "sluice.checksum"

func checksum[T any](records []T, header map[string][]byte) string {
	own := maps.Clone(header)
	maps.DeleteFunc(own, func(key string, _ []byte) bool { return key == checksumKey || strings.HasPrefix(key, "avro.") })
	sum := xxhash.New()
	_ = json.NewEncoder(sum).Encode([]any{append([]T{}, records...), own}) // they are plain data
	return fmt.Sprintf("%016x", sum.Sum64())
}

func encodeAvro[T any](schema string, records []T, header map[string][]byte) ([]byte, error) {
	parsed, err := avro.Parse(schema)
	if err != nil {
		return nil, err
	}
	header[checksumKey] = []byte(checksum(records, header))
	var file bytes.Buffer
	w, err := ocf.NewWriter(&file, parsed, ocf.WithMetadata(header), ocf.WithCodec(ocf.DeflateCodec(flate.DefaultCompression)))
	if err != nil {
		return nil, err
	}
	for i := range records {
		if err := w.Encode(&records[i]); err != nil {
			return nil, err
		}
	}
	err = w.Close()
	return file.Bytes(), err
}

func decodeAvro[T any](file []byte) (records []T, header map[string][]byte, _ error) {
	r, err := ocf.NewReader(bytes.NewReader(file))
	if err != nil {
		return nil, nil, err
	}
	defer r.Close()
	for {
		var record T
		if err := r.Decode(&record); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, nil, err
		}
		records = append(records, record)
	}
	header = r.Metadata()
	if sum, has := header[checksumKey]; has && string(sum) != checksum(records, header) {
		return nil, nil, errors.New("its checksum does not match")
	}
	return records, header, nil
}
