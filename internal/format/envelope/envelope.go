// Package envelope gives a small JSON file a version, and a checksum against damage and edits.
//
// A file is replaced whole or not at all, and a reader refuses a version that is newer than it knows:
//
//	err := envelope.WriteFile(path, 2, record)
//	err = envelope.Unmarshal(text, 2, &record)
package envelope

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"github.com/google/renameio/v2"
)

type envelope struct {
	Version  int             `json:"version"`
	Checksum string          `json:"checksum"`
	Content  json.RawMessage `json:"content"`
}

// Marshal returns the text of a file with the given content.
func Marshal(version int, content any) ([]byte, error) {
	text, err := MarshalCompact(version, content)
	if err != nil {
		return nil, err
	}
	var indented bytes.Buffer
	err = json.Indent(&indented, text, "", " ")
	return indented.Bytes(), err
}

// MarshalCompact is Marshal without indentation, for a file that is written often.
func MarshalCompact(version int, content any) ([]byte, error) {
	text, err := json.Marshal(content)
	if err != nil {
		return nil, err
	}
	text, err = json.Marshal(envelope{version, checksum(text), text})
	return append(text, '\n'), err
}

// WriteFile replaces the file at path, whole or not at all.
func WriteFile(path string, version int, content any) error {
	text, err := Marshal(version, content)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, text, 0o666, renameio.WithTempDir(filepath.Dir(path)))
}

// Unmarshal reads what Marshal returned, in any version from 1 to newest.
func Unmarshal(text []byte, newest int, content any) error {
	var e envelope
	if err := json.Unmarshal(text, &e); err != nil {
		return fmt.Errorf("the file is damaged: %w", err)
	}
	if e.Version < 1 || e.Version > newest {
		return fmt.Errorf("the file is in version %d, and this program reads version %d", e.Version, newest)
	}
	var compact bytes.Buffer
	if err := json.Compact(&compact, e.Content); err != nil || checksum(compact.Bytes()) != e.Checksum {
		return errors.New("the file is damaged: its checksum does not match")
	}
	return json.Unmarshal(e.Content, content)
}

func checksum(text []byte) string { return fmt.Sprintf("%016x", xxhash.Sum64(text)) }
