//go:build !amd64

package vector

func available() []*loops { return []*loops{&plain} }

// UsesAVX512 reports whether this process runs the AVX-512 loops.
func UsesAVX512() bool { return false }
