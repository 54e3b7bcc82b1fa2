package importer

import (
	"errors"
	"fmt"
	"os"
)

// newTempFile returns a file without a name, which goes with the process, however that ends.
func newTempFile() (*os.File, error) {
	file, err := os.CreateTemp("", "sluice-import-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// tempFileError adds advice to err, unless that is nil.
func tempFileError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("keeping the samples in a temporary file: %w; $TMPDIR names another folder for it", err)
}
