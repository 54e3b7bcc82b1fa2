package files

import (
	"slices"

	"kestrelgrid.example/sluice/internal/format/parquet"
)

const (
	// SeriesList is the file in a folder of --series-out.
	SeriesList = "series" + parquet.Extension
	// VersionHint lies in the folder metadata of an Iceberg table that has no catalog.
	VersionHint = "version-hint.text"

	anIcebergTable = "an Iceberg table, whose files only its own readers can choose"
)

// derivedIn describes a folder with these entries if it holds only what a job derives from exports. A table's files
// include those of old snapshots, so reading them all would bring back what has been corrected.
func derivedIn(folder fileOrFolder, has map[string]bool) string {
	hasOnly := func(names ...string) bool {
		for name := range has {
			if !slices.Contains(names, name) && !IsIncidental(name) {
				return false
			}
		}
		return has[names[0]]
	}
	switch {
	case hasOnly("metadata", "data") && folder.child("metadata").child(VersionHint).exists():
		return anIcebergTable
	case hasOnly(SeriesList) && isSeriesList(folder.child(SeriesList)):
		return "a list of series"
	}
	return ""
}

func isSeriesList(at fileOrFolder) bool {
	file, info, err := at.open()
	if err != nil {
		return false
	}
	defer file.Close()
	footer, err := parquet.ReadFooter(file, info.Size())
	return err == nil && footer.SeriesOf() != ""
}
