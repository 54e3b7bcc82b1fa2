//go:build long

package long

const hasTag = true
