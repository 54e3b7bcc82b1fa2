// Package pagecache keeps a large output from passing through all of a machine's memory.
//
// It changes no data, and makes nothing durable. For example, an export calls [Release] on its file now and then, so
// that its writes reuse the same few pages.
package pagecache

import "os"

// Release starts writing file's changed pages to the disk, and frees those that
// have arrived. Later writes then reuse the same few pages, which is several
// times as fast on virtual machines, where the first touch of a page is costly,
// and leaves other programs their cache. It is only advice, and cannot fail.
func Release(file *os.File) { release(file) }
