//go:build !amd64

package vector

func choose() *loops { return &plain }
