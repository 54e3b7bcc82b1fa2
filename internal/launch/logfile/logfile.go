// Package logfile caps the log of a node that `sluice up` has started. No supervisor is there to do that.
//
// The log is the process's standard error, so that it gets the runtime's last words too. So to rotate
// it, the descriptor itself must move to the new file, which a library's writer cannot do.
//
// For example, at 8 MiB leaf-0.log becomes leaf-0.log.1, in place of the last one. So a node's logs never take much
// more than twice that.
package logfile

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// Variable names, in a node's environment, the file that its standard error is appended to.
	Variable = "SLUICE_LOG_FILE"
	// MaxBytes is the size at which a log becomes NAME.log.1, in place of the last one.
	MaxBytes = 8 << 20
)

// A Writer appends to a log. It is not safe for concurrent use.
type Writer struct {
	path  string
	files []*os.File
	size  int64
}

// New returns a Writer to the log at path, on which all the files are open.
func New(path string, files ...*os.File) *Writer {
	w := &Writer{path: path, files: files}
	if info, err := files[0].Stat(); err == nil {
		w.size = info.Size()
	}
	return w
}

func (w *Writer) Write(line []byte) (int, error) {
	if w.size+int64(len(line)) > MaxBytes {
		if w.size = 0; w.rotate() != nil { // the folder may have moved
			_ = w.files[0].Truncate(0)
		}
	}
	n, err := w.files[0].Write(line)
	w.size += int64(n)
	return n, err
}

func (w *Writer) rotate() error {
	if err := os.Rename(w.path, w.path+".1"); err != nil && !errors.Is(err, fs.ErrNotExist) { // somebody may have deleted it
		return err
	}
	next, err := os.OpenFile(w.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer next.Close()
	for _, file := range w.files {
		if err := unix.Dup2(int(next.Fd()), int(file.Fd())); err != nil {
			return err
		}
	}
	return nil
}
