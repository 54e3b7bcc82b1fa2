package tree

// PastDamage returns the first ordinal beyond the page at which the last Goto has failed.
func (c *Cursor) PastDamage() int64 {
	for level := 1; level < len(c.path); level++ {
		if p := &c.path[level]; p.holds(c.ordinal) {
			return p.childFirst(p.childFor(c.ordinal) + 1)
		}
	}
	return c.root.Entries
}
