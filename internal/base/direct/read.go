package direct

import (
	"io"
	"unsafe"
)

// A Buffer is memory that is aligned for direct reads. Its zero value is ready.
type Buffer struct{ memory []byte }

// Read returns a file's bytes from start up to end. They are valid until the next call.
func (b *Buffer) Read(file io.ReaderAt, start, end int64) ([]byte, error) {
	from := start / blockBytes * blockBytes
	size := int(end-from+blockBytes-1) / blockBytes * blockBytes
	if size > len(b.memory) {
		memory := make([]byte, size+size/4+blockBytes)
		b.memory = memory[-uintptr(unsafe.Pointer(&memory[0]))%blockBytes:]
	}
	n, err := file.ReadAt(b.memory[:size], from)
	if from+int64(n) < end { // the last block may end early
		return nil, err
	}
	return b.memory[start-from : end-from], nil
}
