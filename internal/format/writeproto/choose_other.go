//go:build !amd64

package writeproto

const hasAssembly = false

func copyPlainLabels(_, _ []byte, _ int) (keyBytes, labelBytes int) { return 0, 0 }
