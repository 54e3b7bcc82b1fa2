package lake

import (
	"crypto/rand"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/format/files"
)

// A table's files are named so that one version of its metadata tells which of them can never be used again:
//
//	metadata/version-hint.text                 the number of the current version
//	metadata/vN.metadata.json                  version N; writing it is the commit
//	metadata/snap-N-ID.avro                    the manifest list of a try at version N
//	metadata/.removed/DATE-N-ID-removed.avro   what that list's snapshot removes
//	metadata/DATE-BASE-ID.begun                an attempt at a night, which began at version BASE, has files
//	metadata/DATE-BASE-ID-DIGEST.avro          its manifest, and the digest of its export
//	data/DATE/DATE-BASE-ID-NUMBER.parquet      its files
//
// An ID is random, so no name is used twice. An attempt's ends with nightColumnMark, unless release cbf88cf3 made it.
const (
	metadataDir, dataDir = "metadata", "data"
	hintName             = files.VersionHint
	nightColumnMark      = "_n"
)

var (
	versionName = regexp.MustCompile(`^v(\d{1,18})\.metadata\.json$`)
	listName    = regexp.MustCompile(`^snap-(\d{1,18})-\w+\.avro$`)
	attemptName = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)-(\d{1,18})-(\w+)(?:\.begun|-(\w+)\.avro|-\d+\.parquet)$`)
)

func newID() string { return rand.Text()[:16] }

func inMetadata(name string) string { return metadataDir + "/" + name }

func versionFile(version int64) string { return inMetadata(fmt.Sprintf("v%d.metadata.json", version)) }

// numberIn returns the version in a name of the pattern versionName or listName, or else 0.
func numberIn(pattern *regexp.Regexp, name string) (version int64) {
	if match := pattern.FindStringSubmatch(name); match != nil {
		version, _ = strconv.ParseInt(match[1], 10, 64) // it has few enough digits
	}
	return version
}

// An origin is what the name of an attempt's file says. Only a manifest's has a digest.
type origin struct {
	date, digest   string
	base           int64
	hasNightColumn bool
}

// originOf returns the zero origin for any other name.
func originOf(name string) origin {
	match := attemptName.FindStringSubmatch(name)
	if match == nil {
		return origin{}
	}
	base, _ := strconv.ParseInt(match[2], 10, 64) // it has few enough digits
	return origin{date: match[1], base: base, digest: match[4], hasNightColumn: strings.HasSuffix(match[3], nightColumnMark)}
}
