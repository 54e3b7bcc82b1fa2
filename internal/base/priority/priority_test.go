package priority

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheForegroundIsActiveForAWhileAfterItsLastWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var f Foreground
		if f.Left() != 0 {
			t.Error("it is active before any work")
		}
		for range 50 {
			f.Note()
			if time.Sleep(foregroundTime / 5); f.Left() < foregroundTime/2 {
				t.Fatalf("amid work, only %v are left", f.Left())
			}
		}
		if f.Extend(time.Now()); f.Left() == 0 {
			t.Error("older news has cut it short")
		}
		if time.Sleep(foregroundTime); f.Left() != 0 {
			t.Errorf("%v are left long after the last work", f.Left())
		}
	})
}
