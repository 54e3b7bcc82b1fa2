// Package ospath reads paths as the operating system does. Package filepath removes
// ".." by text, and so names another place if a symbolic link comes before it.
//
// For example, if "run" is a link to /data/sluice/run, then [Abs] of "run/../disk" is /data/sluice/disk, and not
// ./disk. A path that it returns is safe to join and split by text.
package ospath

import (
	"os"
	"path/filepath"
	"strings"
)

// Abs returns a clean, absolute path to what path names, which is then safe to join
// and split by text. It follows only the links that a ".." depends on.
func Abs(path string) (string, error) {
	const separator = string(filepath.Separator)
	if !filepath.IsAbs(path) {
		dir, err := os.Getwd() // which may have links, as the shell's $PWD does
		if err != nil {
			return "", err
		}
		path = dir + separator + path
	}
	clean := separator
	for name := range strings.SplitSeq(path, separator) {
		if name == ".." {
			var err error
			if clean, err = filepath.EvalSymlinks(clean); err != nil {
				return "", err
			}
		}
		clean = filepath.Join(clean, name)
	}
	return clean, nil
}

// Same reports whether two paths are equal, or lead to one file.
func Same(a, b string) bool {
	first, firstErr := os.Stat(a)
	second, secondErr := os.Stat(b)
	return a == b || firstErr == nil && secondErr == nil && os.SameFile(first, second)
}
