package huge

import (
	"sync"

	"golang.org/x/sys/unix"
)

// populate replaces whole pages of zeros by huge ones, if the kernel has any. It only advises, so it cannot fail.
func populate(zeros []byte) {
	if unix.Madvise(zeros, unix.MADV_HUGEPAGE) != nil {
		return
	}
	_ = unix.Madvise(zeros, unix.MADV_DONTNEED) // memory that the runtime has used before is in small pages
	// The kernel takes up to some milliseconds to find and clear each page, and writes wait for a memtable's.
	const workers = 4
	var touching sync.WaitGroup
	for first := range workers {
		touching.Go(func() {
			for at := first * pageBytes; at < len(zeros); at += workers * pageBytes {
				zeros[at] = 0
			}
		})
	}
	touching.Wait()
	// The pages stay. But the advice would outlast the table, and the kernel would refill what the runtime gives back.
	_ = unix.Madvise(zeros, unix.MADV_NOHUGEPAGE)
}
