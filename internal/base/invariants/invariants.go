// Package invariants turns on checks that are too costly for production.
//
// They run only in tests, and never change what correct code does. For example, a source calls [Poison] on the record
// that it lent last, so that a caller which has kept those bytes reads garbage and fails its test.
package invariants

import "testing"

// Enabled is true in test binaries, and false in the programs.
var Enabled = testing.Testing()

// Poison overwrites, in tests, bytes that were lent and have expired.
func Poison(expired []byte) {
	if !Enabled || len(expired) == 0 {
		return
	}
	expired[0] = 0xEE
	for n := 1; n < len(expired); n *= 2 {
		copy(expired[n:], expired[:n])
	}
}
