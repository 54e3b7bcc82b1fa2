package files

import (
	"path"
	"slices"
	"strings"
)

const (
	// FolderManifest starts with an underscore, so that Spark and pyarrow pass over it.
	FolderManifest = "_manifest.json"
	// ManifestSuffix makes the name of a single file's manifest.
	ManifestSuffix = ".manifest.json"

	// FolderRecord is the record of a job in a bucket, inside its folder.
	FolderRecord = "_job.json"
	// RecordSuffix makes the name of that record beside a single file.
	RecordSuffix = ".job.json"

	// UnfinishedSuffix ends the name of the folder in which an export is built.
	UnfinishedSuffix = ".partial"
	// UnfinishedLock marks such a folder as an export's.
	UnfinishedLock = "_lock"
	// OldUnfinishedLock did so in earlier releases.
	OldUnfinishedLock = "lock"

	deltaLog = "_delta_log"
)

func isJobRecord(name string) bool {
	return name == FolderRecord || strings.HasSuffix(name, RecordSuffix)
}

// otherForms returns the names that gzip or zstd would give a file, when they pack or unpack it.
func otherForms(name string) []string {
	plain := name
	if suffix := path.Ext(name); suffix == ".gz" || suffix == ".zst" {
		plain = strings.TrimSuffix(name, suffix)
	}
	return slices.DeleteFunc([]string{plain, plain + ".gz", plain + ".zst"}, func(form string) bool { return form == name })
}

func isUnfinished(name string) bool { return strings.HasSuffix(name, UnfinishedSuffix) }

// isHidden reports whether Spark and pyarrow pass over a name in a folder.
func isHidden(name string) bool {
	return strings.HasPrefix(name, ".") || strings.HasPrefix(name, "_") && !strings.Contains(name, "=")
}

// IsIncidental reports whether a folder's entry is one that systems and tools leave beside an export's files.
func IsIncidental(name string) bool { return strings.HasPrefix(name, ".") || isMarker(name) }

// isMarker recognises what schedulers, Spark and operating systems leave beside data.
func isMarker(name string) bool {
	return slices.ContainsFunc([]string{
		"_SUCCESS", "_temporary", "_metadata", "_common_metadata", "_started_*", "_committed_*", "*_$folder$",
		"lost+found", "Thumbs.db", "desktop.ini", "@eaDir",
	}, func(pattern string) bool {
		matches, _ := path.Match(pattern, name) // the patterns are sound
		return matches
	})
}
