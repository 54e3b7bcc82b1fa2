package legacy

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func longKey(t *testing.T, number int) series.Key {
	key, err := series.KeyFromMap(map[string]string{"__name__": "m", "id": fmt.Sprint(number), "pad": strings.Repeat("x", 2000)})
	must(t, err)
	return key
}

// logOfTwoRounds gives each of some series a sample at the time of its number, and then another.
func logOfTwoRounds(t *testing.T, count int) []byte {
	log := disk.Seal(make([]byte, 8))
	for i := range 2 * count {
		record := binary.AppendUvarint(nil, uint64(i%count)<<flagBits)
		if key := longKey(t, i); i < count {
			record[0] |= flagNew
			record = append(binary.AppendUvarint(record, uint64(len(key))), key...)
		}
		run := le.AppendUint64(binary.AppendVarint(nil, int64(i)), 0)
		record = append(binary.AppendUvarint(record, uint64(2*len(run))), run...)
		sum := disk.Checksum(record) ^ uint32(len(log))
		log = append(le.AppendUint32(le.AppendUint32(log, uint32(len(record))), sum), record...)
	}
	return log
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestALogWithMoreKeysThanMemoryIsSortedWithinIt(t *testing.T) {
	const count, memory = 10_000, 1 << 20 // and 20 MB of keys
	dir := t.TempDir()
	must(t, disk.Replace(vfs.Default, dir, "log", logOfTwoRounds(t, count)))
	before, most := liveBytes(), int64(0)
	measured := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate {
			most = max(most, liveBytes()-before)
		}
		return nil
	}))
	s := sorter{fs: measured, dir: dir, memory: memory}
	must(t, s.addLog(dir+"/log"))
	if must(t, s.flush()); most > 5*memory {
		t.Errorf("it held %d bytes", most)
	}

	samples, pieces := 0, 0
	for _, path := range s.paths {
		file, err := openSorted(vfs.Default, path)
		must(t, err)
		for record, err := file.Next(); !errors.Is(err, io.EOF); record, err = file.Next() {
			must(t, err)
			pieces++
			summary := record.Summary()
			if samples += summary.Count; !bytes.Equal(record.Key(), longKey(t, int(summary.MinTime)%count)) {
				t.Fatalf("the sample at %d went to %.40s", summary.MinTime, record.Key())
			}
		}
		file.Close()
	}
	if samples != 2*count || pieces != count { // each piece takes the room of its key
		t.Errorf("it gave %d samples in %d pieces", samples, pieces)
	}
}
