package knownbug

import (
	"os"
	"strings"
	"testing"
)

func TestOnlyTheExpectedFailurePasses(t *testing.T) {
	const markedVariable = "SLUICE_MARKED_TEST"
	for name, c := range map[string]struct {
		test      func(*testing.T)
		complaint string
	}{
		"fails":           {func(t *testing.T) { t.Fatal("the sum is wrong") }, ""},
		"crashes":         {func(*testing.T) { panic("the sum is wrong") }, ""},
		"passes":          {func(t *testing.T) { t.Log("the sum is wrong") }, "remove this mark"},
		"fails otherwise": {func(t *testing.T) { t.Fatal("no port is free") }, "fails without saying"},
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(markedVariable) != "" {
				Expect(t, "the sum is wrong", c.test)
				return
			}
			marked := again(t)
			marked.Env = append(os.Environ(), markedVariable+"=1")
			output, err := marked.CombinedOutput()
			if (err == nil) != (c.complaint == "") || !strings.Contains(string(output), c.complaint) {
				t.Errorf("want the complaint %q, got %v:\n%s", c.complaint, err, output)
			}
		})
	}
}
