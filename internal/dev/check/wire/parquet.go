package wire

import (
	"bytes"
	"errors"
	"io"
	"math"

	"github.com/parquet-go/parquet-go"
)

// A Manifest describes a folder of Parquet files.
type Manifest struct {
	Query struct {
		End int64 `json:"end_ms"`
	}
	Trailer Trailer
	Files   []struct{ Name string }
}

// Names returns those of the files.
func (m Manifest) Names() (names []string) {
	for _, file := range m.Files {
		names = append(names, file.Name)
	}
	return names
}

// A Row is one sample in a Parquet file.
type Row struct {
	Labels    string  `parquet:"labels"`
	Timestamp int64   `parquet:"timestamp,timestamp(millisecond)"`
	Value     float64 `parquet:"value"`
}

// ReadParquet hands on a file's samples, in runs of one series.
func ReadParquet(content []byte, take func(Series)) error {
	file, err := parquet.OpenFile(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return err
	}
	reader, buffer := parquet.NewGenericReader[Row](file), make([]Row, 4096)
	defer reader.Close()
	for {
		n, err := reader.Read(buffer)
		for rows := buffer[:n]; len(rows) > 0; {
			var s Series
			text := rows[0].Labels
			if err := s.Labels.UnmarshalJSON([]byte(text)); err != nil {
				return err
			}
			for ; len(rows) > 0 && rows[0].Labels == text; rows = rows[1:] {
				s.Samples = append(s.Samples, Sample{rows[0].Timestamp, math.Float64bits(rows[0].Value)})
			}
			take(s)
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
