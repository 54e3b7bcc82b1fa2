package export

import (
	"fmt"
	"regexp"
	"strings"
)

// remotePath matches gs://bucket/key, host:/folder, rclone's remote:bucket/key, and user@host:folder.
// A time of day in a name is none of those.
var remotePath = regexp.MustCompile(`^([A-Za-z][A-Za-z0-9+._-]*:([A-Za-z][^/:]*)?/|[^/:@]+@[^/:]+:)`)

// CheckPath refuses a path that is legal, but would silently mean another place than its author had in mind.
func CheckPath(path string) error {
	switch {
	case remotePath.MatchString(path):
		return fmt.Errorf("%q is a URL or a remote path, and only an export or a backup can go to one: s3://BUCKET/PREFIX "+
			"(a local path of this name starts with ./)", path)
	case path == "~" || strings.HasPrefix(path, "~/"):
		return fmt.Errorf("no shell has expanded the ~ in %q; give the whole path", path)
	}
	return nil
}
