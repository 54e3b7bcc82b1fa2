// Package s3 reads and writes object storage that speaks S3's protocol.
//
// A Bucket has the credentials. A Writer needs none: it sends each part of an
// upload with a Signature that the holder of the Bucket has made for just that part.
//
// A Bucket's methods retry by themselves, so a call that fails may still have taken effect. Callers must therefore be
// safe against late and repeated requests.
//
//	at, err := s3.Parse("s3://lake/night")
//	bucket, err := s3.Open(ctx, at.Bucket, link)
package s3

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const scheme = "s3://"

// A Location is an object, or the folder of the objects whose keys begin with Key and a slash.
type Location struct {
	Bucket string
	// Key has no slash at either end. It is empty for the whole bucket.
	Key string
}

// IsURL reports whether path is meant as a Location, even if it is misspelt, as in s3:lake.
func IsURL(path string) bool { return strings.HasPrefix(strings.ToLower(path), "s3:") }

// Parse reads s3://BUCKET/KEY. As in other tools, the key is plain text, with no escapes.
func Parse(path string) (Location, error) {
	bucket, key, _ := strings.Cut(strings.TrimPrefix(path, scheme), "/")
	l := Location{bucket, strings.TrimSuffix(key, "/")}
	switch {
	case !strings.HasPrefix(path, scheme) || bucket == "" || url.QueryEscape(bucket) != bucket || isAmbiguous(bucket):
		return l, fmt.Errorf("%q is not of the form s3://BUCKET/PREFIX (a local path of this name starts with ./)", path)
	case strings.ContainsFunc(key, isUnlistable):
		return l, fmt.Errorf("%q has a control character, which a store's listings cannot carry", path)
	case !utf8.ValidString(key) || l.Key != "" && slices.ContainsFunc(strings.Split(l.Key, "/"), isAmbiguous):
		return l, fmt.Errorf("%q must be UTF-8, with no step that is empty, . or .., and no backslash", path)
	}
	return l, nil
}

// isUnlistable reports whether XML lacks r, or may read it as another character.
func isUnlistable(r rune) bool { return unicode.IsControl(r) || r == 0xFFFE || r == 0xFFFF }

// isAmbiguous reports whether stores and proxies disagree on where a path with this step leads.
func isAmbiguous(step string) bool {
	return step == "" || step == "." || step == ".." || strings.ContainsAny(step, `/\`)
}

// Child returns the key of name inside the folder l.
func (l Location) Child(name string) string { return strings.TrimPrefix(l.Key+"/"+name, "/") }

func (l Location) String() string { return scheme + l.Bucket + "/" + l.Key }
