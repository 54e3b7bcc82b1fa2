//go:build !amd64

package writeproto

const hasAssembly = false

func copyPlainLabels(_, _ []byte) (keyBytes, labelBytes int) { return 0, 0 }
