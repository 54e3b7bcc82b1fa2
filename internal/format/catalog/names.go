package catalog

import (
	"crypto/rand"
	"fmt"
	"path"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// The entries of a backup's folder. All names are relative to the folder.
const (
	HeadName        = "catalog.json"
	ManifestsFolder = "backups"
	HoldsFolder     = "holds"
	DaysFolder      = "days"
)

// Date formats a time as its date in UTC.
func Date(t int64) string { return time.UnixMilli(t).UTC().Format(time.DateOnly) }

// FolderOf returns the folder with a day's lists and files.
func FolderOf(day int64) string { return path.Join(DaysFolder, Date(day)) }

// NewManifestName returns a name that has never been used.
func NewManifestName(run int) string { return newName(ManifestsFolder, run, "json") }

// ManifestOf returns the manifest of the backup with that Name.
func ManifestOf(name string) string { return ManifestsFolder + "/" + name + ".json" }

// NewHoldRecordName returns a name that has never been used.
func NewHoldRecordName(run int) string { return newName(HoldsFolder, run, "json") }

// NewListName returns a name that has never been used.
func NewListName(day int64, run int) string { return newName(FolderOf(day), run, "json") }

// NewFileName returns a name that has never been used.
func NewFileName(day int64, run int) string { return newName(FolderOf(day), run, "day") }

// newName is random, since a run's number comes again in a copy of the folder, or after an old head was put back.
func newName(folder string, run int, extension string) string {
	return fmt.Sprintf("%s/%06d-%s.%s", folder, run, strings.ToLower(rand.Text()[:20]), extension)
}

var objectName = regexp.MustCompile(`^(\d{6,9})-[a-z2-7]{20}\.(json|day)$`)

// RunOf returns the run that wrote a manifest, a list or a day file. It is false for any other name.
func RunOf(name string) (run int, ok bool) {
	match := objectName.FindStringSubmatch(path.Base(name))
	if match == nil {
		return 0, false
	}
	run, err := strconv.Atoi(match[1])
	return run, err == nil
}

// isIn reports whether name is one that a run gives an object in that folder.
func isIn(folder, name string) bool {
	_, ok := RunOf(name)
	return ok && name == folder+"/"+path.Base(name)
}
