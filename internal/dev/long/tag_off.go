//go:build !long

package long

const hasTag = false
