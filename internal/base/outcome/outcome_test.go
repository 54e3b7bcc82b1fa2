package outcome

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
)

func isEOF(err error) bool { return errors.Is(err, io.EOF) }

func TestAnItemIsNotDoneUntilItEnds(t *testing.T) {
	var list List
	item := list.Ask("a")
	if fmt.Sprint(list.Err()) != "a: not done" || list.IsDoneExcept(isEOF) {
		t.Errorf("an open item gives %v", list.Err())
	}
	if item.End(nil); list.Err() != nil {
		t.Error(list.Err())
	}
}

func TestFailuresCountEvenIfTheMessageHasNoRoomForThem(t *testing.T) {
	var list List
	for i := range maxNamed {
		err := fmt.Errorf("%d: %w", i, io.EOF)
		list.Ask("item").End(err, err)
	}
	if !list.IsDoneExcept(isEOF) {
		t.Error("no failure is excused")
	}
	list.Ask("item").End(errors.New("worse"))
	if list.IsDoneExcept(isEOF) || !strings.HasSuffix(list.Err().Error(), "and 1 more") {
		t.Errorf("the last failure is overlooked in %v", list.Err())
	}
}
