package cluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
)

// securedFile names the folder of credentials a second time, so that losing stateFile does not open a cluster to everybody.
const securedFile = "secured-by"

// recordCredentials names a folder inside the cluster's by a relative path, since it moves along.
func (f *folder) recordCredentials(dir string) error {
	if dir == "" {
		return nil
	}
	text := strings.TrimPrefix(dir, f.path+string(filepath.Separator)) + "\n"
	if known, err := os.ReadFile(f.file(securedFile)); err == nil && string(known) == text {
		return nil
	}
	return renameio.WriteFile(f.file(securedFile), []byte(text), 0o644)
}

// recallCredentials returns those that the cluster last ran with, if any.
func (f *folder) recallCredentials() (string, error) {
	if !f.has(TopologyFile) {
		return "", nil
	}
	text, err := os.ReadFile(f.file(securedFile))
	switch dir := strings.TrimSuffix(string(text), "\n"); {
	case err == nil && filepath.IsAbs(dir):
		return dir, nil
	case !errors.Is(err, fs.ErrNotExist):
		return f.file(dir), err
	case f.has(credentialsDir):
		return f.file(credentialsDir), nil
	default:
		return "", nil
	}
}

// has is true also if that cannot be told.
func (f *folder) has(name string) bool {
	_, err := os.Lstat(f.file(name))
	return !errors.Is(err, fs.ErrNotExist)
}
