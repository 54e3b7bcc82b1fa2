package store

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
)

func TestRetentionNeverShortensAScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		fs, m := newDisk(t), model{}
		s := openStore(t, Options{FS: fs, Memory: 64 << 10})
		first := time.Now().Add(-10 * day)
		for i := range 1000 {
			check(t, put(s, m, numbered(i%100), run(first.UnixMilli()+int64(i/100)*chunk.Window, 60_000, 100, float64(i))))
		}
		synctest.Wait()
		req, size := everything(s), s.Stats().DiskBytes
		running := must(s.Scan(req, selector.Filter{nil}))
		defer running.Close()
		req.After = must(running.Next()).Position().Clone()

		check(t, s.Expire(first.Add(8*day+time.Hour).UnixMilli()))
		synctest.Wait()
		_, runningErr := running.Next()
		check(t, s.Close())
		s = openStore(t, Options{FS: fs})
		_, resumedErr := s.Scan(req, selector.Filter{nil})
		earliest := first.Add(8 * day).UTC().Format(time.RFC3339)
		for _, err := range []error{runningErr, resumedErr} {
			if !fault.Is(err, fault.BadRequest) || !strings.Contains(err.Error(), earliest) {
				t.Errorf("got %v, want a refusal that names %s", err, earliest)
			}
		}
		holds(t, s, m)
		if left := s.Stats().DiskBytes; left > size/2 {
			t.Errorf("%d of %d bytes are left", left, size)
		}
	})
}
