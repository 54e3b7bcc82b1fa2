package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestASoundLogHasEachLineOnceItIsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		w := New(&log, func(lines int) { t.Errorf("%d lines are lost", lines) })
		for i := range 10_000 {
			line := fmt.Sprintf("%99d\n", i)
			if fmt.Fprint(w, line); !bytes.HasSuffix(log.Bytes(), []byte(line)) {
				t.Fatalf("line %d is not there", i)
			}
		}
	})
}

func TestAHungLogCostsOneWaitAndCountsWhatItLoses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines, lineBytes = 10_000, 100
		log, hung := io.Pipe()
		var all strings.Builder
		lost, began := 0, time.Now()
		w := New(hung, func(lines int) {
			lost = lines
			hung.Close()
		})
		for i := range lines {
			fmt.Fprintf(io.MultiWriter(w, &all), "%99d\n", i)
		}
		if took := time.Since(began); took != patience {
			t.Errorf("writing took %v on the simulated clock", took)
		}
		kept, _ := io.ReadAll(log)
		if len(kept) < maxBytes || len(kept) > maxBytes+lineBytes || !strings.HasPrefix(all.String(), string(kept)) || len(kept)/lineBytes+lost != lines {
			t.Errorf("the log has %d bytes, and %d lines are said to be lost", len(kept), lost)
		}
	})
}

// A slowLog takes as long as each line says.
type slowLog struct{ lines atomic.Int64 }

func (l *slowLog) Write(line []byte) (int, error) {
	delay, err := time.ParseDuration(string(line))
	time.Sleep(delay)
	l.lines.Add(1)
	return len(line), err
}

func TestASlowLogIsNotWaitedForUntilItIsFastAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = 100
		var log slowLog
		w := New(&log, func(lines int) { t.Errorf("%d lines are lost", lines) })
		write := func(delay time.Duration) time.Duration {
			defer time.Sleep(time.Second) // the log catches up
			began := time.Now()
			fmt.Fprint(w, delay)
			return time.Since(began)
		}
		var waited time.Duration
		for range lines {
			waited += write(patience - time.Millisecond)
		}
		if waited > time.Second || log.lines.Load() != lines {
			t.Errorf("%d lines took %v on the simulated clock", log.lines.Load(), waited)
		}
		if write(time.Millisecond); write(time.Millisecond) == 0 {
			t.Error("a log that is fast again is not waited for")
		}
	})
}
