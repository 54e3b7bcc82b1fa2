package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"
)

var (
	// ErrCorrupt means that a file is missing, cut short or not as it was written.
	ErrCorrupt = errors.New("the store is damaged")
	// ErrFull means that there is no room for a write. It passes when there is.
	ErrFull = errors.New("the disk is full")
	// ErrUnsure means that a crash may leave a replaced file either old or new.
	ErrUnsure = errors.New("a change may not have reached the disk")
)

// A CorruptError is an ErrCorrupt that names the file and the damage.
type CorruptError struct{ Path, Problem string }

func (e *CorruptError) Error() string {
	return fmt.Sprintf("%v: %s: %s", ErrCorrupt, e.Path, e.Problem)
}
func (e *CorruptError) Unwrap() error { return ErrCorrupt }

// Corrupt returns a CorruptError.
func Corrupt(path, format string, args ...any) error {
	return &CorruptError{Path: path, Problem: fmt.Sprintf(format, args...)}
}

// WriteError marks err as ErrFull if that is its cause.
func WriteError(err error) error {
	if !errors.Is(err, ErrFull) && (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

// ReadError marks err as ErrCorrupt if it says that written data is not there.
func ReadError(path string, err error) error {
	if IsUnreadable(err) || errors.Is(err, os.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return Corrupt(path, "%v", err)
	}
	return err
}

// errUnclean is Linux's EUCLEAN, which other systems lack.
const errUnclean = syscall.Errno(117)

var unreadable = []syscall.Errno{
	syscall.EIO,
	syscall.ENODATA, syscall.EILSEQ, // the block layer's bad medium, and its failed integrity check
	syscall.EBADMSG, errUnclean, // a wrong checksum in a file system's own structures, and an impossible value
}

// IsUnreadable reports whether the device or the file system has failed to read what a call needs. The data may be
// there all the same. If it is a file's inode, every call with that name fails, even one to remove or replace it.
func IsUnreadable(err error) bool {
	return slices.ContainsFunc(unreadable, func(errno syscall.Errno) bool { return errors.Is(err, errno) })
}
