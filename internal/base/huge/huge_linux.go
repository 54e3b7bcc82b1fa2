package huge

import "golang.org/x/sys/unix"

// populate replaces whole pages of zeros by huge ones, if the kernel has any. It only advises, so it cannot fail.
func populate(zeros []byte) {
	if unix.Madvise(zeros, unix.MADV_HUGEPAGE) != nil {
		return
	}
	_ = unix.Madvise(zeros, unix.MADV_DONTNEED) // memory that the runtime has used before is in small pages
	for at := 0; at < len(zeros); at += pageBytes {
		zeros[at] = 0
	}
	// The pages stay. But the advice would outlast the table, and the kernel would refill what the runtime gives back.
	_ = unix.Madvise(zeros, unix.MADV_NOHUGEPAGE)
}
