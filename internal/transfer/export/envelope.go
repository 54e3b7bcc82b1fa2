package export

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"github.com/google/renameio/v2"
)

// An envelope gives a small JSON file a version, and a checksum against damage and edits.
type envelope struct {
	Version  int             `json:"version"`
	Checksum string          `json:"checksum"`
	Content  json.RawMessage `json:"content"`
}

func newEnvelope(version int, content any) ([]byte, error) {
	text, err := json.Marshal(content)
	if err != nil {
		return nil, err
	}
	text, err = json.MarshalIndent(envelope{version, checksum(text), text}, "", " ")
	return append(text, '\n'), err
}

// writeEnvelope replaces the file at path, whole or not at all.
func writeEnvelope(path string, version int, content any) error {
	text, err := newEnvelope(version, content)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, text, 0o666, renameio.WithTempDir(filepath.Dir(path)))
}

func openEnvelope(text []byte, version int, content any) error { //nolint:unparam // each kind has a version of its own
	var e envelope
	if err := json.Unmarshal(text, &e); err != nil {
		return fmt.Errorf("the file is damaged: %w", err)
	}
	if e.Version != version {
		return fmt.Errorf("the file is in version %d, and this program reads version %d", e.Version, version)
	}
	var compact bytes.Buffer
	if err := json.Compact(&compact, e.Content); err != nil || checksum(compact.Bytes()) != e.Checksum {
		return errors.New("the file is damaged: its checksum does not match")
	}
	return json.Unmarshal(e.Content, content)
}

func checksum(text []byte) string { return fmt.Sprintf("%016x", xxhash.Sum64(text)) }
