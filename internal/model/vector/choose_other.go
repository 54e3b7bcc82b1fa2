//go:build !amd64

package vector

func available() []*loops { return []*loops{&plain} }
