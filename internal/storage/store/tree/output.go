package tree

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// An Extent is the size and checksum of a whole file.
type Extent struct {
	Size     int64
	Checksum uint32
}

// An Output is a Sink that writes a new file. After a failure it writes nothing more.
type Output struct {
	file   vfs.File
	buffer *bufio.Writer
	extent Extent
	err    error
}

// Create starts a file.
func Create(fs vfs.FS, path string, bufferBytes int) (*Output, error) {
	file, err := disk.Create(fs, path)
	if err != nil {
		return nil, err
	}
	o := &Output{file: file}
	o.buffer = bufio.NewWriterSize(summer{o}, bufferBytes)
	return o, nil
}

// summer takes the file's checksum a buffer at a time, which is far quicker than for each small block.
type summer struct{ *Output }

func (s summer) Write(data []byte) (int, error) {
	s.extent.Checksum = disk.Extend(s.extent.Checksum, data)
	return s.file.Write(data)
}

// Size returns the offset of the next block.
func (o *Output) Size() int64 { return o.extent.Size }

// Err returns the first failure.
func (o *Output) Err() error {
	if o.err == nil {
		return nil
	}
	return disk.WriteError(o.err)
}

// Append implements Sink.
func (o *Output) Append(data []byte) Block {
	block := Block{Offset: o.extent.Size, Size: uint32(len(data)), Checksum: disk.Checksum(data)}
	o.extent.Size += int64(len(data))
	if o.err == nil {
		_, o.err = o.buffer.Write(data)
	}
	return block
}

// Finish makes the file's contents durable, and closes it.
func (o *Output) Finish() (Extent, error) {
	if o.err == nil {
		o.err = o.buffer.Flush()
	}
	if o.err == nil {
		o.err = o.file.SyncData()
	}
	o.err = errors.Join(o.err, o.file.Close())
	o.file = nil
	return o.extent, o.Err()
}

// Abandon closes a file that is not wanted after all. After Finish it does nothing.
func (o *Output) Abandon() {
	if o.file != nil {
		_ = o.file.Close()
		o.file = nil
	}
}
