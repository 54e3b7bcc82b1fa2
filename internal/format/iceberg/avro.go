package iceberg

import (
	"bytes"
	"compress/flate"
	"errors"
	"io"

	"github.com/twmb/avro"
	"github.com/twmb/avro/ocf"
)

func encodeAvro[T any](schema string, records []T, header map[string][]byte) ([]byte, error) {
	parsed, err := avro.Parse(schema)
	if err != nil {
		return nil, err
	}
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
			return records, r.Metadata(), nil
		} else if err != nil {
			return nil, nil, err
		}
		records = append(records, record)
	}
}
