package lake

import (
	"context"
	"testing"

	"kestrelgrid.example/sluice/internal/format/files"
)

func TestASlowJobDoesNotTakeANightBack(t *testing.T) {
	const date, held, offered, neither = "2027-01-03", 0, 1, 2
	for _, c := range []struct {
		offeredBegan int64
		fresh        uint64
		want         int
	}{{4, held, held}, {4, neither, held}, {4, offered, offered}, {6, held, held}, {6, neither, offered}, {6, offered, offered}} {
		w := newWorld(t)
		w.edit = func(m *files.Manifest) { m.BeganMillis = 5 }
		w.refresh(date, 0)
		w.mustRun(date, nil)
		w.edit = func(m *files.Manifest) { m.BeganMillis = c.offeredBegan }
		w.refresh(date, 0)
		isFresh := func(_ context.Context, m *files.Manifest) (bool, error) { return m.Trailer.Checksum == c.fresh, nil }
		err := w.run(Night{Date: date, IsFresh: isFresh, Overwrite: true}, nil, func() error { return nil })
		if w.check(); w.shown[date] != c.want || (err == nil) != (c.want == offered) {
			t.Errorf("%+v: the table has export %d, and the job ends with %v", c, w.shown[date], err)
		}
	}
}
