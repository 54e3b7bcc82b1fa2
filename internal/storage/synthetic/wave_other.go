//go:build !amd64

package synthetic

var fastestFill = fillBatches
