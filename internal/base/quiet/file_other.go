//go:build !linux

package quiet

// try fails, since only Linux can tell what the page cache has.
func (r *cachedRange) try(uintptr) { r.cannotTell = true }
