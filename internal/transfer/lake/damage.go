package lake

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/iceberg"
	columns "kestrelgrid.example/sluice/internal/format/table"
)

// Each of a table's files is compared with what the one above it says, since those of release cbf88cf3 have no checksum.

// A damage says that a file of a table is missing or wrong. No further try helps.
type damage struct{ error }

func (d damage) Unwrap() error { return d.error }

func isDamage(err error) bool {
	_, is := errors.AsType[damage](err)
	return is
}

// encode returns v's file, with a checksum. That names its version, since a table of release cbf88cf3 may have carried it on to the next.
func (v *version) encode(now time.Time) ([]byte, error) {
	blank := v.checksumText(0)
	v.Properties[versionProperty], v.Properties[checksumProperty] = v.stamp(), blank
	text, err := v.Encode(now)
	return bytes.Replace(text, []byte(blank), []byte(v.checksumText(xxhash.Sum64(text))), 1), err
}

func (v *version) checksumText(sum uint64) string { return fmt.Sprintf("v%d:%016x", v.number, sum) }

// matches reports whether the text that v was read from has its checksum, or none.
func (v *version) matches(text []byte) bool {
	stated := v.Properties[checksumProperty]
	if !strings.HasPrefix(stated, fmt.Sprintf("v%d:", v.number)) {
		return true
	}
	return stated == v.checksumText(xxhash.Sum64(bytes.Replace(text, []byte(stated), []byte(v.checksumText(0)), 1)))
}

func totalsOf(list []iceberg.Listed) (rows, files string) {
	var rowCount, fileCount int64
	for _, manifest := range list {
		rowCount, fileCount = rowCount+manifest.Rows+manifest.ExistingRows, fileCount+int64(manifest.Files+manifest.ExistingFiles)
	}
	return strconv.FormatInt(rowCount, 10), strconv.FormatInt(fileCount, 10)
}

// readNights returns the nights of v's current snapshot.
func (c *catalog) readNights(ctx context.Context, v *version) (map[string]iceberg.Listed, error) {
	var isChecked bool
	nights, err := readNeeded(ctx, c.at, path.Base(v.Current().ManifestList), func(file []byte) (map[string]iceberg.Listed, error) {
		list, err := iceberg.DecodeList(file)
		if isChecked = list.IsChecked; err != nil {
			return nil, err
		}
		if all := list.Manifests; len(all) > 0 && v.isRemoval(all[0]) {
			v.removal, list.Manifests = &all[0], all[1:]
		}
		return v.byDate(list.Manifests)
	})
	if err != nil || isChecked {
		return nights, err
	}
	sizes, err := c.at.Sizes(ctx, metadataDir)
	if err != nil {
		return nil, err
	}
	return nights, c.checkNames(nights, sizes, v.needed())
}

// checkNames tells a list with a damaged name from a manifest that is lost, which concerns only its own night.
func (c *catalog) checkNames(nights map[string]iceberg.Listed, sizes map[string]int64, replaced map[string]bool) error {
	missing := make(map[int64]string) // by length
	for _, manifest := range nights {
		name := path.Base(manifest.Path)
		if _, exists := sizes[name]; !exists {
			missing[manifest.Length] = name
		}
		delete(sizes, name)
	}
	for name, size := range sizes {
		listed, isAsLong := missing[size]
		a, b := originOf(name), originOf(listed)
		if isAsLong && !replaced[name] && a.digest != "" && (a.date == b.date || a.digest == b.digest) {
			return fault.New(fault.BadRequest, "%v is damaged: its list of nights has %.200q in place of %s", c.at, listed, name)
		}
	}
	return nil
}

func (v *version) byDate(list []iceberg.Listed) (map[string]iceberg.Listed, error) {
	nights := make(map[string]iceberg.Listed)
	for _, manifest := range list {
		name := path.Base(manifest.Path)
		from := originOf(name)
		if from.digest == "" || manifest.Path != v.path(inMetadata(name)) || manifest.Sequence <= from.base || manifest.Sequence > v.number ||
			!manifest.IsOf(from.date, from.hasNightColumn) {
			return nil, fmt.Errorf("its entry for %.400q is wrong", manifest.Path)
		}
		nights[from.date] = manifest
	}
	if len(nights) != max(len(list), 1) || !v.sumsUp(list) && !v.sumsUp(withoutExisting(list)) {
		return nil, errors.New("its nights do not add up to its snapshot")
	}
	return nights, nil
}

func (v *version) sumsUp(list []iceberg.Listed) bool {
	rows, files := totalsOf(list)
	return rows == v.Current().Summary[rowsSummary] && files == v.Current().Summary[filesSummary]
}

// withoutExisting returns what a snapshot that release cbf88cf3 has committed counts.
func withoutExisting(list []iceberg.Listed) []iceberg.Listed {
	list = slices.Clone(list)
	for i := range list {
		list[i].ExistingFiles, list[i].ExistingRows = 0, 0
	}
	return list
}

// A heldNight is a night's manifest in a table.
type heldNight struct {
	iceberg.Manifest
	export *files.Manifest
}

func (c *catalog) readNight(ctx context.Context, listed iceberg.Listed) (*heldNight, error) {
	return readNeeded(ctx, c.at, path.Base(listed.Path), decodeHeldNight)
}

func decodeHeldNight(file []byte) (held *heldNight, err error) {
	held = new(heldNight)
	if held.Manifest, err = iceberg.DecodeManifest(file); err != nil {
		return nil, err
	}
	if held.export, err = files.ParseManifest(held.Note); err != nil {
		return nil, err
	}
	if !held.hasSamples() && !held.hasSeries() {
		return nil, errors.New("its files are not those of its export")
	}
	return held, nil
}

// hasSamples reports whether h has a file for each of the export's that has rows.
func (h *heldNight) hasSamples() bool {
	return slices.EqualFunc(h.Files, withRows(h.export.Files), func(a iceberg.DataFile, b columns.File) bool { return a.Rows == b.Rows })
}

func (h *heldNight) hasSeries() bool {
	return len(h.Files) == 1 && h.Files[0].Rows == h.export.Trailer.Series
}

// checkPresent fails unless a listing of the night's folder has all of h's files, in their sizes.
func (h *heldNight) checkPresent(sizes map[string]int64) error {
	for _, file := range h.Files {
		if sizes[path.Base(file.Path)] != file.Bytes {
			return damage{fault.New(fault.BadRequest, "%s is missing, or has another size", file.Path)}
		}
	}
	return nil
}

// checkNight finds the damage to a night that shows without reading its data.
func (c *catalog) checkNight(ctx context.Context, v *version, date string) (*heldNight, error) {
	held, err := c.readNight(ctx, v.nights[date])
	if err != nil {
		return nil, err
	}
	sizes, err := c.at.Sizes(ctx, dataDir+"/"+date)
	if err != nil {
		return nil, err
	}
	return held, cmp.Or(held.checkPresent(sizes), c.checkRemoval(ctx, v, date))
}
