//go:build !amd64

package snappy

const hasAssembly = false

func decodeUsual(_, _ []byte, written, read int) (newWritten, newRead int) { return written, read }
