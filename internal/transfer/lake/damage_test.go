package lake

import (
	"bytes"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/iceberg"
)

func TestDamagedMetadataCostsATableNoNight(t *testing.T) {
	long.Only(t)
	const first, second = "2027-01-02", "2027-01-03"
	for _, hasChecksums := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			for range 2 {
				w.refresh(first, 0)
				w.mustRun(first, nil)
			}
			for name, content := range w.files {
				if !hasChecksums {
					w.files[name] = bytes.ReplaceAll(content, []byte("sluice.checksum"), []byte("sluice.whatever"))
				}
			}
			time.Sleep(2 * DefaultKeep)
			w.refresh(second, 0)
			sound := maps.Clone(w.files)
			for name, content := range sound {
				if path.Ext(name) != ".avro" {
					continue
				}
				for _, damaged := range damagedForms(content) {
					w.files, w.shown = maps.Clone(sound), map[string]int{first: 1}
					w.files[name] = damaged
					_ = w.run(Night{Date: second}, nil, func() error { return nil }) // it may refuse
					w.files[name] = content                                          // from a copy
					w.check()
				}
			}
		})
	}
}

// damagedForms returns an Avro file cut after its header, and with one bit flipped at many places of its block.
func damagedForms(file []byte) [][]byte {
	const marker = 16 // bytes, which end the header and each block
	block := bytes.Index(file, file[len(file)-marker:]) + marker
	forms := [][]byte{file[:block]}
	for at := block; at < len(file)-marker; at += 3 {
		flipped := slices.Clone(file)
		flipped[at] ^= 1 << (at % 8)
		forms = append(forms, flipped)
	}
	return forms
}

func TestAQuietNightGetsItsLostFilesBack(t *testing.T) {
	const date = "2027-01-03"
	for suffix, left := range map[string][]byte{"-00001.parquet": nil, "-00002.parquet": []byte("cut"), ".avro": nil} {
		w, keep := newWorld(t), new(time.Duration(0))
		w.refresh(date, 0)
		w.mustRun(date, keep)
		for name := range w.check() {
			if strings.HasSuffix(name, suffix) && strings.Contains(name, date) {
				w.files[name] = left
			}
		}
		w.mustRun(date, keep)
		for name := range w.check() {
			if bytes.Equal(w.files[name], left) {
				t.Errorf("the table still has %s", name)
			}
		}
	}
}

func TestALostManifestStopsNoOtherNightOfAListWithoutAChecksum(t *testing.T) {
	const lost, replaced = "2027-01-02-0-A-01.avro", "2027-01-03-1-B-02.avro"
	nights := map[string]iceberg.Listed{"2027-01-02": {Path: "/table/metadata/" + lost, Length: 7}}
	if err := new(catalog).checkNames(nights, map[string]int64{replaced: 7}, nil); err != nil {
		t.Error(err)
	}
}
