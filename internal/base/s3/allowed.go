package s3

import (
	"cmp"
	"net/url"
	"slices"
	"strings"
	"unicode"
)

// IsBelow reports whether the URL target lies below one of the URLs in roots. It compares the scheme,
// the host, the port and whole steps of the path, and refuses a path that could be read in two ways.
func IsBelow(target string, roots []string) bool {
	steps := stepsOf(target)
	return slices.ContainsFunc(roots, func(root string) bool {
		prefix := stepsOf(root)
		return prefix != nil && len(steps) > len(prefix) && slices.Equal(steps[:len(prefix)], prefix)
	})
}

// stepsOf returns a URL's scheme, host, port and each step of its path, or nil if any is in doubt.
func stepsOf(address string) []string {
	u, err := url.Parse(address)
	if err != nil || u.User != nil || u.Hostname() == "" {
		return nil
	}
	port := cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme])
	steps := []string{u.Scheme, strings.Map(lowerASCII, u.Hostname()), port}
	for _, escaped := range strings.Split(strings.TrimSuffix(u.EscapedPath(), "/"), "/")[1:] {
		step, err := url.PathUnescape(escaped)
		if err != nil || isAmbiguous(step) {
			return nil
		}
		steps = append(steps, step)
	}
	return steps
}

// lowerASCII leaves other letters alone. Unicode gives İ the lower case i, but a host with it is another host.
func lowerASCII(r rune) rune {
	if r > unicode.MaxASCII {
		return r
	}
	return unicode.ToLower(r)
}
