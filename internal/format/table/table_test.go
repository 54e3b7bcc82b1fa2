package table

import (
	"strings"
	"testing"
)

func TestColumnsThatCollideAreRefused(t *testing.T) {
	for labels, cause := range map[string]string{
		"feeder,region": "",
		"Name,name":     `"name" collides with the column "Name"`,
		"VALUE":         `"VALUE" collides with the column "value"`,
		"a,a":           "collides",
		"a,":            "not a label name",
	} {
		_, err := NewColumns(strings.Split(labels, ","))
		if (err == nil) != (cause == "") || err != nil && !strings.Contains(err.Error(), cause) {
			t.Errorf("%s gives %v, want %q", labels, err, cause)
		}
	}
}
