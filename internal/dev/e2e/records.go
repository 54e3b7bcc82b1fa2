package e2e

import (
	"os"
	"path/filepath"
)

// DeleteServerRecords deletes the files in which the query servers of a stopped cluster record what they have confirmed.
// The manual has an operator do that when all disks go back to copies, or are formatted anew.
func (c *Cluster) DeleteServerRecords() {
	c.t.Helper()
	files, err := filepath.Glob(filepath.Join(c.Dir, "*.confirmed.json"))
	c.check(err)
	for _, file := range files {
		c.check(os.Remove(file))
	}
}
