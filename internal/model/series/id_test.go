package series

import "testing"

// Stores keep IDs on disk, so a release that computed others could not find its series.
func TestIDNeverChanges(t *testing.T) {
	key := Key("__name__\x00up\x00")
	got := NewHasher("cluster").ID(key)
	if want := (ID{Lo: 0xd551235b3b99653a, Hi: 0xd07c287d5b1e949b}); got != want || ReadID(got.Append(nil)) != want {
		t.Errorf("the ID is %#v, want %#v", got, want)
	}
	if NewHasher("another").ID(key) == got {
		t.Error("two clusters give a key the same ID")
	}
}
