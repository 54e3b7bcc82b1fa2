package wire_test

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

func TestACutAnswerHasACauseOnlyIfItsJSONIsWhole(t *testing.T) {
	const failed = `{"data":{"result":[]},"status":"error","fault":{"code":"memory_budget"}}`
	for text, named := range map[string]bool{failed: true, failed[:len(failed)-1]: false, `{"status":"success"}`: false} {
		_, failure, err := wire.ReadMatrix(io.MultiReader(strings.NewReader(text), iotest.ErrReader(io.ErrUnexpectedEOF)))
		if err == nil || named != (failure != nil && failure.Code == "memory_budget") {
			t.Errorf("%s gives %+v, %v", text, failure, err)
		}
	}
}
